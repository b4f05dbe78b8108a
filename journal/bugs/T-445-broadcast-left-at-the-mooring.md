# T-445 A broadcast that stays at the mooring was believed

**Found by** an independent test of the tracker.

**How it shows.** Two radars hold a boat on its broadcast. It leaves at 3 m/s, and no echo stays. The broadcast is `disputed` for under ten seconds, and ends 2.9 km off with a bound of 187 m and no `spoof`. At 0.5 m/s it stays disputed. Release f74c4fe4 has it too.

**Cause,** by reading. `tetherDisplaced` ends a bond once the two no longer move alike. `berth.go` covers only the opposite case, where the broadcast sails and the echo stays.

**Tried.** To mirror `berth.go`: doubt an unseen fix at rest while the echo that it lay on sails within 3 km. Through `fuse`, 16 lies of 24 then raised `spoof`, for 2, and the finals outside `bound_m` fell from 9,007 to 3,814 of 11,500.
But a tender that leaves a yacht with no echo gives the same reports, and so do some passers-by: 3 of 24 honest yachts that a boat only passed were accused. Leaving out echoes that had just met the fix still accused one, and the test failed. It was not kept at first.

**Fix.** That mirror, with its needless cautions accepted: [the bound covers both readings](../both-readings.md).

**Tests.** `TestABroadcastThatStaysAtTheMooringWhileItsEchoSailsOffStaysDisputed` and `TestTheBoundOfABroadcastThatStaysAtTheMooringHoldsTheEchoThatLeft`.
