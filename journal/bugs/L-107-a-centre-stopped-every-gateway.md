# L-107 The loss of one centre stopped every gateway

**Found by** an independent test of the log.

**How it showed.** With two of four voters lost, the sector ran, and a gateway answered 503.

**Cause.** Only a node that held a log could do with that log's majority.

**Fix.** Any log's majority does for a gateway. `status` warns of a centre with half of the voters, since a node that restarts still needs most of their clocks.

**Test.** `TestAGatewayOutlastsTheLossOfACentreWithHalfOfTheVoters`.

**Cost.** None.
