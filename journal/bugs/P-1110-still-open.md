# P-1110 A zone at a border raises nothing while the next sector is down (open)

**Found by** a check of clients' records under faults.

- **Steps.** 20 vessels sail west over a border, and over a line and a narrow zone 40 m beyond it. The western sector is down for 22 s. All are reported throughout.
- **Expected.** An alert for each, if only "may have crossed".
- **Got.** 3 or 4 vessels raise no `line`, and 3 no entry, ever. They are in no picture for 20 s, and then show beyond the zone with their old ids (3 of 3; control 0 of 20).
- **Cause.** Probably this: their titles went to the western sector just before it died. The east has handed them over and not lost them, so it sends no wake (`alerts/fleet/wakes.go`), and `alerts/detect/entry.go:120` has no gap to test.
- **Fix.** Keep the last judged position of every vessel that changes hands, and test the way from there.

**Test.** `checks/open/record/P-1110.py`, marked.
