# T-613 A radar that repeats fixes is called hung when its last echo ends

**Found by** an independent test of the tracker. 18c5b366 and f74c4fe4 have it too.

**How it showed.** A radar repeated three ships' fixes each second, and had new ones every 10 s. Its one echo ended. The ships were missing for 177 s or more, with a false `blind`, on 6 seeds of 6. A real node shows it too.

**Cause.** While an echo moves in every scan, `motion.pause` stays 0, so three scans of repeats freeze the site. A fix that steps 60 m begins a new strand, which was no sign of life, so it stayed frozen.

**Fix.** A new place under the label and MMSI of a repeated fix counts as motion. Through `fuse`, the ships are now missing for 7 s, or for 1 s if their fixes are staggered, and no `blind` is raised. A radar whose echo does stick still raises it.

**A second fix.** The site was still frozen until its next fix, and twice if fixes were 30 s apart. It is now not frozen while its stuck tracks all have an MMSI, and none has stood for over twice its last interval, or 30 s (`awaitsFixes`).
One stuck echo ends that patience, so a radar's true hang is noticed as soon as before. Through `fuse`, two scenes that lacked their ships for 32 and 37 s lack none.

**Cost.** A site that holds only repeated fixes is called hung up to 27 s later. Their ellipses widen meanwhile. The first fix also brought [T-640](T-640-a-repeated-fix-hides-a-hang.md).

**Tests.** `TestARadarThatRepeatsLiveFixesHasNotHungWhenItsLastEchoEnds` and `TestARadarsRepeatedFixesStayShownBetweenItsLastEchoAndItsNextFix`.
