# E-489 A vessel has a second feed number for some seconds after an outage

**Found by** the author of the fix of E-424.

**How it showed.** Its own id came back beside the interim one, and had another number for 1 to 3 s.

**Cause.** The picture has both tracks for that time, and the interim one has inherited the number.

**Still open.** We tried giving the number back at once. That passed the marked test, but the feed still had two numbers for the same seconds, since the interim track took the new one. And if the interim id then survived, the vessel kept the new number for good (9 became 1), which is E-424 again. So it was undone.
Leaving either out could hide a vessel after a true split. The cure is a picture without the double.

**Test.** `TestATrackThatReturnsBesideItsStandInHasItsNumberAtOnce`, which is marked as expected to fail.
