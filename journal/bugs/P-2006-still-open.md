# P-2006 Across a border, `spoof` for one MMSI in two places takes nearly a minute (open)

**Found by** a test of borders and centres on the real program.

- **Steps.** Eight ships broadcast west of a border. A second vessel, 10 km east of each, begins to use its MMSI.
- **Got.** The first alert comes after 53 to 58 s, for 8 of 8 (three seeds, and 54 to 59 s on a running node). Control (no border): 10 to 27 s, as a jump.
- **Cause (read).** The 40 s of `alerts/detect/spoof.go:63` begin only when the neighbour's list of MMSIs has come, through its finals.
- **Fix.** Date the proof from the list's own second.

**Test.** `checks/open/tracker/P-2006.py`, marked.
