# S-1006 A full list of the lost silences a crossing of a zone (open)

**Found by** a test of full lists and long times.

- **Steps.** a dark boat is unseen for 15 minutes, and returns under her id beyond a zone. Meanwhile 2,100 dark tracks come and go elsewhere.
- **Expected.** `zone`, for a gap of up to 30 minutes, or an alert that a limit was reached.
- **Got.** neither (2 of 2; control with 1,900 raises it).
- **Cause.** her last place is in her row among the lost (`alerts/fleet/events.go:182`). Rows beyond 2,048, or 8,192 with an MMSI, go after ten minutes, uncounted (`alerts/fleet/lost.go:50`).
- **Fix.** keep the spare rows for `UnseenCourseMs`, and count any that goes sooner.
- **Also, read only.** an outage of 10 to 30 minutes fills the list by itself, on a coast with more vessels than that.

**Test.** `checks/open/limits/S-1006.py`, marked.
