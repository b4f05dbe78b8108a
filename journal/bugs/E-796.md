# E-796 A false `ais_off` for a ship that only a neighbour's feed still hears (open)

**Found by** an independent test of the fix of [E-717](E-717.md), which brought it.

**How it shows.** Our receiver loses a ship that our radar holds. It turns `dark` and raises `ais_off`, though the neighbour's NMEA feed gives each of its broadcasts.

**Cause.** The feed's positions are hearsay, and are not read while a radar has the ship.

**Why it stays.** The input is the same as E-717's, where the ship has truly switched off. To undo that fix would hide a true alert, and bring back errors of 13 sigmas.
The feed could mark the tracks that rest on a broadcast which it heard itself. That changes what feeds and agents say to each other, and was not built.

**Test.** `TestAShipThatANeighbourStillHearsHasNotSwitchedOff`, which is marked as expected to fail.
