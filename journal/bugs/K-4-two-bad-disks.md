# K-4 Two bad disks of three lost reports, and nothing said so (partly open)

**Found by** a review of the guides against the brief.

**How it showed.** With n3 down, n1 and n2 acknowledged a report. Then n1 was emptied, and n2's store lost its last writes, which its seal showed.
Three real nodes went on by themselves from n3's log, and accepted the report's repeat as new.

**Cause.** A replica that is known to be old waited only if a peer remembered commits that no log had. n3 had heard of none, and n1 had forgotten.

**Fix.** Beats say whether a replica is known to be old. Such a replica also waits if it and the other old or emptied voters are a majority.
The same nodes now refuse, `/readyz` says why, and `admit` says up to when they have the log. A sound disk can be put back first.

**Tests.** `TestMostDisksKnownToBeBadDoNotGoOnWithoutRecordsThatNobodyRemembers`. `TestAnOldDiskCatchesUpWithOrWithoutALeader` demanded that two bad disks recover unaided when the third has every record.
The third cannot know that it has, since the others may have gone on without it. That test now gives `admit`, and checks that no record is lost.

**Cost.** Two such disks stop a log until `admit`, even if nothing was lost. A beat has one more field, which earlier releases neither send nor read.

## Why no fix is left
- **The report itself.** The brief saves a report on a majority. When those disks are gone, so is every copy, and `admit` only accepts that.
  To wait for every replica, or for both centres, would stop the sector whenever a minority is down.
- **An old image that nothing betrays.** Take n1 emptied, n2 rebooted on an image, and n3 cut off since before that image.
  The same disks and memories arise if the power failed as the image was taken and n1 alone lost its disk. That is a minority's loss, after which the cluster must resume by itself.
- **A folder that is put back without a reboot** is only doubted too. The machine sees that another store ran meanwhile, but so it does when a sound disk is put back after an empty one.

Such a time is now [named as unproven](../unproven-times.md). `TestAReportOutlastsTheLossOfTheLargerCentre` stays marked.
