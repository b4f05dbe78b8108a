# T-240 A late copy that differs a little is a second witness (partly open)

**Found by** an independent test of the fusion's fixes.

**How it showed.** As [T-101](T-101-slow-copy-is-a-witness.md), but the relay rounded velocities to 0.01 m/s, or repeated the seconds that the radar did not send.

**Cause.** Velocities had to match to 2 mm/s.

**Fix.** A match within 4% of the stated sigma, up to 0.03 m/s, counts half as much.

**What is left.** A copy of states that never reach us matches nothing. Its difference from the original has the variance P₂ − P₁, where two sensors' has P₂ + P₁, but so small a difference is also what two cautious sensors give. No test of that was built.

**Test.** `TestALateCopyThatIsRoundedIsNoWitness`. `TestALateCopyOfTracksThatWereNeverSentIsNoWitness` is marked as expected to fail.
