# W-18 Blind water was not announced

**How it showed.** A site that had never spoken raised no alert. When most sites were silent, a desk that watched only its own waters
could be told nothing.

**Cause.** The watch passed over a site that it had not heard. A blackout stood at the first silent mast, and the lists went by that
point.

**Fix.** Silence counts from when the watch first expects a site, so a start has the usual 30 s. A watch that takes over an open alert
keeps it for the sites that it names until they speak. A box lists a site's alert if the site's range reaches it, and a blackout if it
overlaps the sector, since that also stands for the sites that fall silent later. A blackout's id now depends on its first site, so two
sectors' cannot share one, and a zone at one mast no longer mutes it.

**Cost.** A site that is added long before it is connected raises a caution, or a blackout if most are so.

**Test.** `TestASiteThatHasNeverSpokenLeavesBlindWater` and `TestADeskIsToldThatItsWatersAreBlind`.

**Attacked.** One, two or all of three sites fell silent, from the start, after one second, and after 40. Each case raised one alert after 30 s, and ended it when they spoke.
