# H-37 Just after an upgrade, pictures that had been shown were denied

**How it showed.** For about a second after each rolling upgrade, every node said that the last seconds' revision 0 was "never published", and gave trails without them.

**Found by** the tester of the operator's tools.

**Cause.** A replica of the new rules answered as soon as it had caught up. Its writer fetched the old rules' unsealed tracks only later.

**Fix.** From the restart record on, those count as missing, until they have been fetched from every node or are sealed (`recent.awaitedMs`).

**Cost.** Such requests get 503 for that second, or for up to 15 s if a node is silent.

**Test.** `TestNoPictureOfTheOldRulesIsDeniedBeforeTheyHaveBeenRescued`. The finder's run was repeated twice on real nodes, with no wrong answer.
