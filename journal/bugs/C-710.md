# C-710 A far node's console said Live while every site was silent

**Found by** an independent test of the clients and connectors.

**How it showed.** At a gateway 0.6 s from the other nodes, silent sites were `unknown` for good, and the badge said Live.

**Cause.** The node waited a fixed 400 ms for the others. The console took `unknown` for working.

**Fix.** The wait grows by three of the longest usual round trips, to 3 s at most. The badge says Waiting while a site in range of the view is `unknown`. On real nodes the gateway's console now says Partial and Blind within 2 s of a near one.

**Cost.** On slow links, `/v1/sites` and `/v1/status` wait that much longer for a node that has just hung.

**Test.** `TestANodeThatIsFarFromASectorLearnsThatItsSiteIsSilent`, and "the picture is not called live while a site in view may be silent".
