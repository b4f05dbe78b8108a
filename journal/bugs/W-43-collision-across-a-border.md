# W-43 Across a border, a collision was alerted late, or twice

**Found by** the tester of the clients.

**How it showed.** Two ships sailed head-on, and met within 400 m of a border. In 16 pairs of 120 the first alert came 12 to 35 s before, and not 45. Many others got two.

**Cause.** The sector that owned the first track, in order of id, raised the alert. But a neighbour's ship has a private id until it is within 700 m of the border, so the two sectors ordered the pair differently.

**Fix.** Of two sectors that own one ship each, the first raises it.

**The rest.** Beyond 700 m the alert still named the neighbour's ship by an id that no console showed. Claims now reach 2 km, as far as the neighbour follows vessels, so a notice has about three times as many; that cost was not measured.
In a vessel's first 13 s no claim can have come. The alert then leaves its id out, and gives its name or position.

**Test.** `TestAHeadOnCourseAcrossABorderRaisesOneAlertInGoodTime`. It failed first. `TestAnAlertAcrossABorderNamesOnlyIDsThatAreShown` is for the rest.
