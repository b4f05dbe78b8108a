# T-246 A radar that slips off its only vessel gives a dark double (open)

**Found by** an independent test of the fusion's fixes.

**How it shows.** A radar's bearing slips by 1.2 degrees. Its only vessel is a moored ship that broadcasts. The echo is then shown as a dark vessel, 240 m away.

**Cause.** The radar's filter states the slip as a velocity. So the echo seems to have left under its own way, which is how [T-104's fix](T-104-boat-leaves-a-buoy.md) knows a boat that leaves a buoy (`parting.go`).

**Tried.** That rule lets half of the way go unexplained. With a quarter, five seeds of six still had the double, and with a tenth two. Both hid real dark boats beside buoys, and a hidden vessel is worse than a double.

A dark boat that leaves a ship which the radar misses, across the beam, gives the same reports. So any rule that removes this double hides that boat.

**Test.** `TestARadarThatSlipsOffItsOnlyVesselGivesNoDarkDouble` is marked as expected to fail.
