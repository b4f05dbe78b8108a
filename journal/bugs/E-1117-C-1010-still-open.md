# E-1117, C-1010 A watch list takes IMO numbers, and never matches (open)

**Found by** a test of agents and feeds against what real equipment sends.

## E-1117

- **Steps.** put a ship's IMO number in a list's `mmsi`. Lists of sanctioned ships go by those.
- **Expected.** the alert, or a refusal.
- **Got.** 200, and no alert for her (1 of 1).
- **Cause.** `marks/check.go:74` takes any number from 1. The console takes seven digits too (`picture/reading.ts:88`, read).
- **Fix.** refuse a member that can be no ship's MMSI, or match on IMO numbers.

**Test.** `checks/open/field/E-1117.py`, marked.

## C-1010

- **Steps.** Paste MMSIs with a header, names, bullets or a full stop. Then paste them beside IMO numbers, or with a digit missing.
- **Expected.** The first are read, and the others refused.
- **Got.** The first are refused, a word at a time. The others are saved, and never match (E-1117).

**Test.** `checks/open/field/E-1117.py`, marked.
