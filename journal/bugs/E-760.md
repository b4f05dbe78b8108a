# E-760 A track that passes through the NMEA feed comes out too sharp (open)

**Found by** an independent test of the clients and connectors. It is the rest of [E-717](E-717.md).

**How it shows.** A radar agent that reads the feed's TLL took a dark boat's sigma from 442 to 85 m on no new evidence. A ship that only the feed's AIS has gets 15 m, whatever the picture knew. One that has been aground or not under command still loops as in E-717.

**Cause.** NMEA has no field for an uncertainty, so the agent supplies a sensor's. Nothing in a TLL says that it is of a picture.

**Why it stays.** E-717's page has the fixes that were considered. None was built for TLL. CAT062 carries the uncertainty, and its loop held.

**Test.** `TestAVagueTrackIsNoSharperForHavingPassedThroughNMEA`, which is marked as expected to fail.
