# T-465 A stray first fix at another receiver left a ship disputed for good

**Found by** an independent test of T-52's fix, which caused it. No release had it.

**How it showed.** One receiver gave one fix 3 km off, and another then heard the ship honestly. It had a `spoof` alert, and was still `disputed` after an hour.

**Cause.** A leap from a first fix lapses, but a vessel that had gone did not say that it had had only one.

**Fix.** It does (`gone.once`). Through `fuse`, the doubt ends five minutes after the stray, as it does at one receiver, and there is no alert.

**Cost.** A spoofer that sent only one true fix is believed after five minutes, at any receiver. The flag takes a spare bit of the checkpoint.

**Test.** `TestALeapFromAnotherReceiversFixLapsesOnlyIfThatWasTheFirst`.
