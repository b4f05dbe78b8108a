# E-105 One DSC caller gets several open emergencies

**Found by** an independent test of the inputs.

**How it showed.** A DSC call and its later DSE gave two alerts, 1.3 km apart.

**Cause.** One caller's reach was 1 km, and DSC's step is 1,852 m.

**Fix.** It is 3 km for messages. Whole minutes do not displace a finer position within them.

**Test.** `TestAPositionInWholeMinutesDoesNotDisplaceAFinerOne`.
