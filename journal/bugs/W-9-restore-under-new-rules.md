# W-9 A restore with a newer program lost all that people did

**How it showed.** A backup was restored by a program with newer rules. The cluster became ready without a warning, and its zones and added sites were gone.

**Cause.** New rules begin from a handover, which was only in a node's data directory. Without one, the sector began from the coast file.

**Fix.** Every checkpoint holds the sites, the acts and the alerts, and that part can be read under any rules. A replica that is to restart a sector and has no handover makes one from the newest checkpoint
(`sector.Salvage`), and waits if that fails. So backups need no new format, and those of the last release are restored too. The same reading lists past alerts from before an upgrade.

A note on a vessel without an MMSI was still left off that vessel. The checkpoint says where the vessel was, but has its labels only in the old rules' form. So they are looked for among the last 12 s of reports (`alerts/sought.go`).
The vessel then gets its id back as after any outage ([S-14](S-14-ids-after-an-outage.md)): by one of those labels, where it was heading, within half an hour.

**Cost.** None to a running cluster. After such a restore, vessels without a note have new ids. That part of the checkpoint's form is now fixed, and a test reads one of rules 89.

**Test.** `TestARestoreUnderNewRulesKeepsWhatPeopleDid`, `TestWhatPeopleDidIsSalvagedFromACheckpointOfOlderRules`, `TestANoteOnAVesselWithoutAnMMSIIsOnItAfterARestoreUnderNewRules`.

**Attacked.** The seeded storms restore sectors from checkpoints up to 20 s old, also around divisions. No act was lost. The search for a noted vessel was attacked by reading only, and nothing was found.
