# W-24 An upgrade by a power cut loses the last alerts that are not of distress

**Open.**

**How it shows.** Every node is killed, and starts with a program that has new rules. An alert that was raised in the last 20 s, other than of distress, is gone unless its cause has lasted.

**Cause.** The handover on disk is up to 20 s old, and alerts are kept nowhere else that new rules can read.

**What was tried.** [W-10](W-10-alerts-vanish.md) raises calls for help again from the log, since a call is one report. The other kinds rest on tracks, which only the old rules could draw,
so that does not reach them. To write the handover more often would only shorten the time. The cure is to store each alert, in its public form, before it is served.

**Test.** `TestAnAlertThatCameAfterTheHandoverOutlastsAPowerCut`, marked as expected to fail.
