# P-250, P-251, P-252: The sites' word on a leap of the clocks was miscounted

**Found by** an independent test of the fixes of P-200 and P-203, on real nodes. In each case the cluster followed wrong clocks, and right sites' reports were refused for good.

| | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| P-250 | 4 sites of 12 confirmed a leap of an hour | the nodes' counts were added, and a site that gets `retry` tries every node | beats name the sites, and each counts once | `TestASiteThatTriesEveryNodeIsOneWitness` |
| P-251 | a step back was followed once a node returned from a cut | it had heard no objection for 20 s, and the others follow any voter | the wait begins anew while a node hears no majority | `TestANodeThatIsCutOffTakesNoSilenceForConsent` |
| P-252 | late sites outvoted prompt ones on a step back of 4 s | a late scan fits both times | it is no witness | `TestLateSitesBearOutNoLeapBack` |

**Cost.** While a leap is held, a node's beats list its sites. Nodes of this release and of 18c5b366 do not read each other's testimony.
A true step back of under 10 s is followed only when no site has objected for 20 s, or after `confirm-time`.
