# T-613 A radar that repeats fixes is called hung when its last echo ends (open)

**Found by** an independent test of the tracker. 18c5b366 and f74c4fe4 have it too.

**How it showed.** A radar repeated three ships' fixes each second, and had new ones every 10 s. Its one echo ended. The ships were missing for 177 s or more, with a false `blind`, on 6 seeds of 6. A real node shows it too.

**Cause,** by reading. While an echo moves in every scan, `motion.pause` stays 0, so three scans of repeats freeze the site. A fix that steps 60 m probably begins a new strand, which is no sign of life.

No fix was tried, for lack of time.

**Test.** `TestARadarThatRepeatsLiveFixesHasNotHungWhenItsLastEchoEnds` is marked as expected to fail.
