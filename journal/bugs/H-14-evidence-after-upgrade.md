# H-14 After an upgrade, genuine evidence was called false

**How it showed.** A file passed `verify --evidence --cluster`. After an upgrade it got what a forgery gets.

**Cause.** Pictures of earlier rules come from the stored tracks, rounded and without sources, and `verify` compared bytes.

**Fix.** Where the cluster's picture is stored, `verify` rounds the file's and compares that. The tracks and the reports are then made again from the
file's pictures, so a change to any of the three is still found. It says that the sources cannot be checked. A file with a valid signature passes. One
without still fails, with that explanation.

**Cost.** None.

**Tests.** `TestGenuineEvidenceIsNotCalledFalseUnderANewProgram`, `TestAfterAnUpgradeTheRoundedTracksAndTheReportsAreStillCompared`.

**Attacked.** Files whose pictures or reports were dropped, doubled, swapped or emptied were all called false. But so was a genuine one with a track on a seam: see [H-31](H-31-evidence-of-a-track-at-a-seam.md).
