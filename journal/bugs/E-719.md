# E-719 After a stall of its link, an untimed radar's oldest position passed for new

**Found by** an independent test of the clients and connectors.

**How it showed.** A backlog of 24 s came at once. For a sweep, a boat at 30 knots was reported over 320 m astern, at a sigma of 63.

**Cause.** The fixes had one time of arrival, and the plot kept the first. Only AIS made way for a later one.

**Fix.** Every format does.

**Test.** `TestTheLastOfABurstOfUntimedTargetsIsTheOneThatIsReported`.
