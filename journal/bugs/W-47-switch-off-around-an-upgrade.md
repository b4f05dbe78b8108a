# W-47 A ship that switched off around an upgrade never got its alert

**Found by** a tester of the fixes to upgrades.

**How it showed.** In a rolling upgrade, none of the 20 ships that went dark from 21 s before the handover to 7 s after it raised `ais_off`.

**Cause.** The watch hands over only the vessels of open alerts. The new one had not heard the others broadcast for 10 s, and so never took their MMSIs for their own. The new tracker needed 5 s likewise.

**Fix.** Both believe an MMSI that is handed over. For a ship that is already dark, any working receiver that has it well in range stands for the one that heard it.

**Cost.** One that fell silent 6 to 9 s before the handover is taken for a slow broadcast, and has its alert about 50 s late. No new switch-off is raised for one interval of broadcasts after the handover: 30 s under way, and 3 minutes at rest. An upgrade can raise the alert for a ship whose silence had been excused, because its receiver failed at the time.

**Test.** `TestAShipThatSwitchesOffAroundAnUpgradeRaisesOneAlert`. It failed first.

**Attacked** on live clusters. The first fix missed 4 ships of 26, whose receiver seemed not to have worked since. And after a stop of 35 s it called a third of the honest craft switched off, since their broadcasts had been swallowed. Both are mended (`TestAStopForNewRulesMakesNoSlowBroadcastASwitchOff`).
