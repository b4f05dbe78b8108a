# A full disk could not free itself

**Found by** a scripted trial of the real programs.

**How it showed.** After the store's outage had filled the disks, its return freed nothing (H-1007). With `retention`, a shorter `reports_days` freed nothing either (H-1010).

**Cause.** A stretch's files were deleted only after its new seal was written. The stages of ageing needed votes from open logs. After a restart, the store's folder needed the log too, which names the cluster.

**Fix.** See [full disks](../full-disks.md).

**Tests.** `TestAFullDiskLetsGoWhatTheStoreHas`, `TestFullDisksLetReportsGoThatNoNodeWants`.

**Cost.** On a full disk, a stretch counts as damaged between the deletion and its new seal.
