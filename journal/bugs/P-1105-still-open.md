# P-1105 Calls are in no export, so `fuse --mail` differs (open)

**Found by** a check of clients' records under faults.

- **Steps.** A shown ship calls by DSC. Export the reports and the mail, and run `fuse --mail`.
- **Expected.** The cluster's finals.
- **Got.** All 13 differ: the ship lacks `distress`. Neither export has the call (3 of 3; control 0 of 13).
- **Cause.** `sector/mail.go:90` lists a sector's own scan only if it has bearings.
- **Fix.** List every record that the export of reports does not.

**Test.** `checks/open/record/P-1105.py`, marked.
