# H-431: After going back from an upgrade, genuine evidence was called false

**Found by** an independent test of the administrator's tools.

**How it showed.** Evidence of a time before an upgrade was exported after it. The cluster then went back, and `verify` said that it "is not what the cluster has".

**Cause.** The comparison allowed for a whole picture in the export and a rounded one in the cluster, and not for the reverse. If both were rounded, it did not allow for the lists that other rules write.

**Fix.** Either picture may round to the other. Lists that differ are named, and not held against a signed export, whenever its time is of other rules.

**Test.** `TestAnExportOfStoredPicturesIsGenuineWhateverRulesTheClusterRunsLater`. Without the fix that fails. With it, the finder's script passes on the real programs.

**Cost.** In those cases the tracks' sources and the lists rest on the signature alone.
