# H-31 After an upgrade, evidence with a track on a seam was called false

**How it showed.** By reading, and then in a test. One track within a centimetre of a seam between regions, in any picture of a genuine file, was enough.

**Cause.** History rounds such a track into its own region. `verify` rounded it to the nearest ([H-14](H-14-evidence-after-upgrade.md)).

**Fix.** `verify` takes either rounding.

**Cost.** After an upgrade, a position is compared to 2 cm and not to 1. Only a good signature passes such a file in any case.

**Test.** `TestAfterAnUpgradeATrackAtASeamIsStillGenuine`.

**Attacked.** By reading: a forger can move a track by one more centimetre and no further, since the digest of the whole picture is still compared. The test fails without the fix.
