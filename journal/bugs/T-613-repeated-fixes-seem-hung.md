# T-613 A radar that repeats fixes is called hung when its last echo ends (mostly fixed)

**Found by** an independent test of the tracker. 18c5b366 and f74c4fe4 have it too.

**How it showed.** A radar repeated three ships' fixes each second, and had new ones every 10 s. Its one echo ended. The ships were missing for 177 s or more, with a false `blind`, on 6 seeds of 6. A real node shows it too.

**Cause.** While an echo moves in every scan, `motion.pause` stays 0, so three scans of repeats freeze the site. A fix that steps 60 m begins a new strand, which was no sign of life, so it stayed frozen.

**Fix.** A new place under the label and MMSI of a repeated fix counts as motion. Through `fuse`, the ships are now missing for 7 s, or for 1 s if their fixes are staggered, and no `blind` is raised. A radar whose echo does stick still raises it.

**Still open.** The site is frozen once, until its next fix. More patience from the start would also put off noticing a true hang, and was not tried.

**Cost.** A true hang of such a site is noticed later, or not at all: [T-640](T-640-a-repeated-fix-hides-a-hang.md).

**Tests.** `TestARadarThatRepeatsLiveFixesHasNotHungWhenItsLastEchoEnds`. `TestARadarsRepeatedFixesStayShownBetweenItsLastEchoAndItsNextFix` is marked as expected to fail.
