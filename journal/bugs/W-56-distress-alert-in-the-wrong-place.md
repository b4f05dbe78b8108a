# W-56 A distress alert could lie 3 km from its beacon

**Found by** the tester who repeated the check of the promises.

**How it showed.** A receiver's label passed between a beacon and a ship 3 km away. The only alert lay at the ship, for good. It did so in 2 runs of 2 when the call came 3 s late, and once in a hurry, with `faults --seed 6001 --outages --scenario small+real+incidents`.

**Causes.** A call was given the place of the track that had its label, however far off. And an alert that a track had raised took in every later call on that track, though an alert stays where it was raised.

**Fix.** Both now hold only within 1 km, and what the caller can have sailed since.

**Cost.** A caller whose track leaps by over 1 km gets a second alert.

**Tests.** `TestADistressAlertLiesWhereItsBeaconIs` and `TestABeaconWhoseTrackLeapsGetsAnAlertWhereItIs`. Both failed first.
