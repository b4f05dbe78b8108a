# H-261 The upgrade raised an acknowledged emergency again

**Found by** a tester of the fixes to calls, in 4 of 4 upgrades from 18c5b366.

**How it showed.** A ship was aground and had called by DSC, and all was acknowledged. After the upgrade, a new emergency said the same.

**Cause.** That release kept only an alert's cause and its last message. So the ship's next report of its status passed for news.

**Fix.** For a minute after such an alert is adopted, which is how long a status stands, a status milder than its cause only adds its words.
Reading the status from the track would not do, since a sector that hears the ship may have none.

**Cost.** A milder status that truly begins in that minute raises no second alert, as under that release. The open one shows it. A stored condition has one more field.

**Test.** `TestAStatusThatAnEarlierReleaseDidNotKeepIsNoNewsButALaterOneIs`.
