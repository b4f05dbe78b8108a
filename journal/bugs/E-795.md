# E-795 An agent that was upgraded first dropped a neighbour's ships

**Found by** an independent test of the fix of [E-717](E-717.md), which brought it.

**Cause.** It withholds `via-ais:` labels from an older cluster.

**Fix.** Those with an MMSI go under their plain labels, as they did. E-717 therefore lasts until the cluster is upgraded.

**Test.** `TestOnlyAClusterThatUnderstandsThemIsSentARadarsAISSafetyTextsAndStatuses`.
