# K-30 The full coast's upgrade from c3c00e42 takes over a minute

**Found by** run 150 of [the promises](../promise-runs.md).

**How it shows.** Reports were refused for 35 s, and no node was ready in 95 s.

**Cause.** The conversion took 24 s, and the finals of that time had then to be caught up. Both need speed, and nothing has been tried.

**Test.** `TestTheFullCoastsUpgradeFromTheThirdFormatTakesAMinuteAtMost`, marked, with `-full-coast`. It needs an idle machine, and has not been run yet.
