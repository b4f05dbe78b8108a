# W-9 A restore with a newer program lost all that people did

**How it showed.** A backup was restored by a program with newer rules. The cluster became ready without a warning, and its zones and added sites were gone.

**Cause.** New rules begin from a handover, which was only in a node's data directory. Without one, the sector began from the coast file.

**Fix.** Every checkpoint holds the sites, the acts and the alerts, and that part can be read under any rules. A replica that is to restart a sector and has no handover makes one from the newest checkpoint
(`sector.Salvage`), and waits if that fails. So backups need no new format, and those of the last release are restored too. The same reading lists past alerts from before an upgrade.

**Cost.** None to a running cluster. After such a restore vessels have new ids, and a note finds its vessel again only by its MMSI. That part of the checkpoint's form is now fixed, and a test reads one of rules 89.

**Test.** `TestARestoreUnderNewRulesKeepsWhatPeopleDid`, `TestWhatPeopleDidIsSalvagedFromACheckpointOfOlderRules`.

**Attacked.** The seeded storms restore sectors from checkpoints up to 20 s old, also around divisions. No act was lost. A note on a vessel without an MMSI stays listed, but is no longer on its vessel, as the cost above says.
