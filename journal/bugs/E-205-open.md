# E-205: A feed that has never reached the cluster says that nothing is missing (open)

**WRONG, weight 1.** PS17, PI8.

**Steps.** `E-205.py PROGRAM`. Start a feed while no node can be reached, as after a reboot with its link down.
**Expected.** `$RATXT` warns the plotter, and the feed's Prometheus rule fires.
**Got.** No warning in 15 s, so a plotter shows an empty sea. `coastpic_feed_missing_regions` is 0, so the condition at `deploy/prometheus/alerts.yaml:143` is false. 2 runs of 2. Control, started before the outage: 10 warnings, and 1.
**Cause.** `internal/feed/feed.go`, `watch`, blocks in `f.regions` before the stage runs. A mistyped host should do the same for ever.
**Also.** With no pictures the warning comes every 1.5 s, not each second.
**Fix.** Run the stage from the start, with an unknown region missing.

Found by an independent test of 18c5b366. Its script is not in the project.
