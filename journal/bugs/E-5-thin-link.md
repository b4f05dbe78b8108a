# E-5 On a thin link, one short stall kept a site dark

**How it showed.** Scans filled 60% of a link, which stalled for 5 s. Minutes later none counted.

**Cause.** The agent sent four scans at once, which together took longer than its patience. What it gave up on still crossed the link, ahead of its repeat.

**Fix.** After a slow answer or none it sends one at a time, and one more after every three quick answers (`internal/site/window.go`). An answer is quick or slow
by how much longer it took than the link's best, so a long link still gets four under way. The client no longer takes a node for dead while that is acknowledging a scan's bytes.

**Cost.** After a failure on a long link, nine answers pass before four scans are under way again.

**Tests.** `TestAnAgentOnAThinLinkIsLiveAgainAfterAStall`, and `TestTheWindowFitsTheLink` for other links.

**Attacked.** Scans filled 80, 75, 60 and 40% of links that stalled for 5, 12, 25 and 60 s. From 40 s after each stall, 10 of 10 scans were accepted.
