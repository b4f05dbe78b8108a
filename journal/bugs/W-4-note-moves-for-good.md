# W-4 A note moved to another vessel for good

**How it showed.** On honest coasts, 10 of 334 vessels without an MMSI lost their note to another track within five minutes. After a merge was undone, one vessel had both notes.
A note jumped 20 km to a namesake while its ship was hidden.

**Cause.** A note knew only the track that held it. It followed every merge and never came back, and it took any track with its MMSI.

**Fix.** A note keeps the line of ids that it has passed through, and goes back to the first that is shown again (`alerts/holders.go`). A merge by hand also tells it its vessel's labels,
in case that parts under a new id. A track with the same MMSI takes the note only if it was not already there when the note's vessel was last seen.

**Cost.** New fields in the handover. The first version's notes are given their lines from the ids that they have had.

**Tests.** `TestANoteStaysOnAVesselThatKeepsItsID`, `TestUndoingAMergeGivesEachVesselItsOwnNoteBack`, `TestANoteStaysWithItsVesselAndNotItsNamesake`,
`TestNotesPartWithTheirVesselsLongAfterAMerge` and `TestTheFirstVersionsNotesStandAsTheyDid`.

**Attacked.** In the seeded storms no note went to another vessel. One that reached a sector an hour late did: [W-28](W-28-late-note-on-another-vessel.md).
