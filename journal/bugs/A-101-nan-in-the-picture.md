# A-101 Two accepted tracks put NaN in the picture

**Found by** an independent test of odd input.

**How it showed.** They lay at one point, and one had a speed of 1e-100. `cov`, `extent` and `bound_m` were `null` for good.

**Cause.** A product of tiny distances became 0, and was divided by. Slow means then kept the NaN.

**Fix.** A figure of a vessel that is not finite starts afresh, and a fused state that is not is replaced by its first source's, `unchecked` (`finite.go`).

**Test.** `TestTwoTracksThatAllButCoincideStayFinite`.

**Cost.** One more pass over the vessels in each step, which was not timed.
