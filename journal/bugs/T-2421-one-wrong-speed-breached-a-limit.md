# T-2421 One broadcast of a wrong speed breached a zone's limit (fixed)

**Found by** a scene of six ships at 5 knots in a zone of 10, each of which once states 17 to 32, played through `fuse`.

**How it showed.** If they broadcast every 30 s, all six raised an alert, even under two radars. Release 0.9.0 raised none.

**Cause.** Since T-1005 the speed is the last one measured. One fix then stood for the whole 10 s of the proof.

**Fix.** The narrow margin applies only to as much of a speed as the broadcast before also showed (`fleet.Stated`). The rest is judged by the track's present sigma, as in 0.9.0.

**Cost.** A craft that speeds up is caught one broadcast later. A receiver that reckons a fix on under radar cover can still pass for a second broadcast.

**Test.** `TestOneBroadcastOfAWrongSpeedBreachesNoLimit`.
