# T-445 A broadcast that stays at the mooring is believed (open)

**Found by** an independent test of the tracker.

**How it shows.** Two radars hold a boat on its broadcast. It leaves at 3 m/s, and no echo stays. The broadcast is `disputed` for under ten seconds, and ends 2.9 km off with a bound of 187 m and no `spoof`. At 0.5 m/s it stays disputed. Release f74c4fe4 has it too.

**Cause,** by reading. `tetherDisplaced` ends a bond once the two no longer move alike. `berth.go` covers only the opposite case, where the broadcast sails and the echo stays.

**Tried.** Nothing yet. A tender that leaves a yacht with no echo gives the same reports, so a fix should flag the broadcast, and hide neither.

**Test.** `TestABroadcastThatStaysAtTheMooringWhileItsEchoSailsOffStaysDisputed` is marked as expected to fail.
