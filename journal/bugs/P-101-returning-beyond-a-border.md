# P-101 A ship lost far from a border returned beyond it as a stranger

**Found by** an independent audit of what clients saw under faults.

**How it showed.** It had a new id with nothing in `was`, and its `lost` alert stayed open.

**Cause.** A sector told only of vessels that it had lost within 2 km of a border, and that no neighbour had ever followed.

**Fix.** It tells of all within 20 km that no neighbour follows then. Neighbours seek them among their new tracks for 30 minutes, move the note, and send word back, which ends the alert. A division gives titles to the vessels that the whole had lost.

**Test.** `TestABorderChangesNoVesselLinkNoteOrAlert`. [S-244](S-244-open.md) is what it still finds.

**Cost.** Each lost vessel is mailed every two minutes, and kept in snapshots, for 30 minutes. One that is lost over 20 km from the border is linked only by its note's MMSI.
