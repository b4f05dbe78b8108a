# R-11 A written file was gone after a power cut

**Found by** a review of the code.

**Cause.** Its folder was not synced.

**Fix.** It is, for one more sync.

**Test.** `TestAWrittenFileOutlastsAPowerCut`.
