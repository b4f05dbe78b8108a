# H-23 After an upgrade, `verify` failed a sound history

**How it showed.** If a site had been added before an upgrade, `verify` said of the upgrade's stretch that records got other verdicts than were given.

**Cause.** It compared the verdicts of records under the earlier rules, without knowing what administrators had done.

**Fix.** It compares no verdicts while other rules are in force.

**Cost.** None.

**Tests.** `TestVerifyPassesASoundHistoryWithASiteAddedBeforeAnUpgrade`.

**Attacked.** Twelve histories had a site added, another quarantined, and two upgrades 13 to 31 s apart, at several places in a stretch. `verify` passed each, and every verdict was kept.
