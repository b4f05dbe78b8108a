# Rules whose program could not finish stopped a sector for good

**Found by** a scripted trial of the real programs.

**How it showed.** After a try at going back to 4f62cb78, neither program served (H-1000). Nor did a sector whose history was lost on every node just after an upgrade (H-1012).

**Cause.** The old program announced its rules, and then could not read the records. The new one waited for its kept copy to finish them. In H-1012, nothing was left that named the rules before.

**Fix.** Three parts.
- Once its rules are in force, a node writes its format into `history/restored.json`, and refuses any later one. That file was chosen because 0.9.0 and 4f62cb78 stop at a value there which is no number, before they write anything, and only `node` reads it. The shape's file would not do: they take its damage for its absence. A `jetstream` folder in the logs stops them too, but tells the administrator to cross over from the first version.
- Rules that have closed no stretch, and whose program has failed for 30 s on a disk with room, are passed over (`archive/untried.go`). The next begin from the same remains, so the pictures and verdicts from before are kept. To pass over every reign without scans at once would need no wait, but would make again finals that a sound program had served.
- Rules without a name are stood in for.

**Tests.** `TestTheReleaseBeforeRefusesAnUpgradedDiskAndChangesNothing`, `TestAProgramRefusesTheDataOfALaterFormat`, `TestRulesWhoseProgramCannotBeginArePassedOver`, `TestHistoryThatIsLostJustAfterAnUpgradeDoesNotStopTheSector`. The trial also passes with the marker deleted, so that 4f62cb78 does announce its rules.

**Cost.** There is no way back to 0.9.0 but a backup, and its refusal is obscure: it cannot be given a better message now. If a kept program fails on one node alone, which also hears no other for 30 s, that node may begin otherwise than the rest.
