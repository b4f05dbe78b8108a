# K-50 Five quiet coasts miss promise 5 where the oracle keeps it (open)

**Found by** a review of changed tests.

**How it showed.** They have 96.6 to 98.5% inside the 99% ellipse, and pass only when pooled with others.

**What is left.** No fix was tried. The strict form is back beside the pooled one.

**Test.** `TestEachUnluckyQuietCoastThatTheOracleKeepsIsConsistent` is marked as expected to fail.
