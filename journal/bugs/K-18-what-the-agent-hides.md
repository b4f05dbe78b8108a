# K-18 The agent missed some calls and vessels (partly open)

**Found by** a reading of [old-positions.md](../old-positions.md).

**How it showed.** A call in other words, a namesake astern, and a ship that only a radar's AIS hears gave nothing.

**Cause.** A list of English words; the rule of the wake; and a report cannot say that its radar has not seen the target.

**Fix.** The list has other languages, and every other safety text is counted and logged. By [E-202's rule](E-202-fix-ahead.md) a namesake is shown once it reaches where the first was first heard, unless it is on that very track, whole minutes behind. Within about a kilometre the two share a label, as any namesakes do.

**Still open.** The radar's AIS, which is counted as `omitted_unmeasured`. Sent as a radar's report, it would bear out any false broadcast. It needs a new field of a report, and a tracker that heeds it. That was not tried.

**Test.** `TestEverySafetyTextIsPassedOnOrCounted`, `TestANamesakeAsternIsReported`; `TestAShipThatOnlyARadarsAISHearsIsReported` is marked.

**Cost.** None.
