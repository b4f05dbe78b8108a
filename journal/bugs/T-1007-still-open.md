# T-1007 Two ships with one MMSI: one is missing, and nothing is raised (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** a receiver passes on each message, labelled by its MMSI. Two ships 3 km apart use one MMSI, every 6 s and every 30 s.
- **Expected.** two tracks, `mmsi_conflict`, and `spoof` in 40 s. The guide says that labels may swap or be used again.
- **Got.** no final of 195 shows both or says `mmsi_conflict`, and no alert comes in four minutes (5 of 5; old too). One track leaps between them. With two radars both are shown, but still no flag or alert (3 of 3). Control (a second label, as the agent gives): `spoof` in 34 to 46 s.
- **Cause (read).** `tracking/stitch/stitch.go:495` ends a track whose label turns up elsewhere. `alerts/fleet/jump.go:100` forgives each leap that is undone, however often.
- **Fix.** keep both local tracks when a label returns to a course that it left. Count undone jumps.

**Test.** `checks/open/tracker/T-1007.py`, marked.
