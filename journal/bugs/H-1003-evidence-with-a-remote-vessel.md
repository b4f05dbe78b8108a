# Genuine evidence with a remote vessel was called a forgery after an upgrade

**Found by** a scripted trial of the real programs.

**How it showed.** `verify --evidence --cluster` said "it is not what the cluster has".

**Cause.** A stored picture has a remote track only as its fixes come, and the comparison wanted the same tracks.

**Fix.** Remote tracks are left out on both sides, and the verdict says that they can no longer be checked.

**Tests.** `TestAfterAnUpgradeEvidenceWithARemoteVesselIsStillGenuine`.

**Cost.** After an upgrade, only the signature vouches for those tracks.
