# E-489 A vessel has a second feed number for some seconds after an outage

**Found by** the author of the fix of E-424.

**How it showed.** Its own id came back beside the interim one, and had another number for 1 to 3 s.

**Cause.** The picture has both tracks for that time, and the interim one has inherited the number.

**Still open.** No change was tried. Giving the number back at once would change the interim track's instead, and leaving either out could hide a vessel after a true split. The cure is a picture without the double.

**Test.** `TestATrackThatReturnsBesideItsStandInHasItsNumberAtOnce`, which is marked as expected to fail.
