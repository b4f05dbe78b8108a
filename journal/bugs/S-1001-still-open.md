# S-1001 A note goes to an impostor once the list of the lost is full (open)

**Found by** a test of full lists and long times.

- **Steps.** a ship has a note. A second vessel takes up her MMSI 18 km away, while she is shown. She leaves, and 8,500 other ships come and go.
- **Expected.** it "never passes to a second user of that MMSI".
- **Got.** 601 s after she is lost, the second vessel has "armed: do not board", and it is not `unconfirmed` (2 of 2; control with 500 none).
- **Cause.** only her row among the lost says when she was last seen (`alerts/book/holders.go:178`). Without it, the time of the note is used. Any coast drops that row in the end.
- **Fix.** keep that time in the note.

**Test.** `checks/open/limits/S-1001.py`, marked.
