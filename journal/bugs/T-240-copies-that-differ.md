# T-240 A late copy that differs a little is a second witness (partly open)

**Found by** an independent test of the fusion's fixes.

**How it showed.** As [T-101](T-101-slow-copy-is-a-witness.md), but the relay rounded velocities to 0.01 m/s, or repeated the seconds that the radar did not send.

**Cause.** Velocities had to match to 2 mm/s.

**Fix.** A match within 4% of the stated sigma, up to 0.03 m/s, counts half as much.

**A copy of states that never reach us** matches nothing. But a filter that has just had an echo has a correlation of position and velocity of at most 0.71, and a track that has been carried on has more.
One with over 0.75 when its velocity changes is now no witness beside a plainly sharper track, and checks no alignment. A relay that rewrites its covariances would hide that.

**Cost.** Young tracks have such a correlation too. `echo` has 1.9% `unchecked`, for 1.4.

**Test.** `TestALateCopyThatIsRoundedIsNoWitness` and `TestALateCopyOfTracksThatWereNeverSentIsNoWitness`.

**Still open.** A review found that a relay need only pass on the radar's covariance as it is. The bound then fails in up to 640 of 640 boat-seconds, and holds if the radar sends every state.
`TestALateCopyOfUnsentTracksThatKeepsItsCovarianceIsNoWitness` is marked as expected to fail.
