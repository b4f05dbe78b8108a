# E-203: A quiet site and a feed stay at a node that cannot reach their sector (open)

**WRONG, weight 2.** PS3, PV2, PV14; PS13, PS14. Two causes.

**Steps.** `E-203.py PROGRAM`. One of seven nodes is cut off from a sector's three replicas only. That sector's radar, with an empty sea, reports to it. Then a feed is started at it. Both have two sound URLs too.
**Expected.** Both move on.
**Got.** For 40 s of 40, the working radar was `silent`, with a false `blind` alert, and its agent logged no failure. The feed lacked a region throughout. 2 runs of 2. Control (one target; another first URL): 0 and 0.
**Cause.** (1) An empty scan that cannot be logged gets 200 (`gateway/deliver.go:34`). A node that is cut off from *most* others does refuse it. (2) `watch/follower.go`, `lostRegion`, ignores a region that was dead as the stream began, and `client/watch.go` never tries another node for it.
**Fix.** 503 for an empty scan that was not logged. A reader that lacks a region should look for a node that has it.

Found by an independent test of 18c5b366. Its script is not in the project.
