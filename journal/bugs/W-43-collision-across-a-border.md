# W-43 Across a border, a collision was alerted late, or twice

**Found by** the tester of the clients.

**How it showed.** Two ships sailed head-on, and met within 400 m of a border. In 16 pairs of 120 the first alert came 12 to 35 s before, and not 45. Many others got two.

**Cause.** The sector that owned the first track, in order of id, raised the alert. But a neighbour's ship has a private id until it is within 700 m of the border, so the two sectors ordered the pair differently.

**Fix.** Of two sectors that own one ship each, the first raises it.

**Cost.** None. Until the neighbour's ship is within 700 m, the alert names it by the private id, and a console rings only the other ship.

**Test.** `TestAHeadOnCourseAcrossABorderRaisesOneAlertInGoodTime`. It failed first.
