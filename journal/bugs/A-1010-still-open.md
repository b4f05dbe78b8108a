# A-1010 A merge unhides a listed vessel (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A listed patrol boat lies beside a ship. Both broadcast. Merge them, naming the ship first.
- **Expected.** Hidden, as when the boat is named first, or has a class.
- **Got.** The track has no `identity`. The token sees it, with the boat's id in `was`, and the boat's earlier alert and place (2 of 2; control none).
- **Cause.** `marks/overlay.go:67` and `EachVessel` know only the MMSI that the merged track shows.
- **Fix.** A list applies to every MMSI among a track's sources; and A-1006.

**Test.** `checks/open/access/A-1010.py`, marked.
