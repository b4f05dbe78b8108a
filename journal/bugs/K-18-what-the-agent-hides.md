# K-18 The agent missed some calls and vessels (partly open)

**Found by** a reading of [old-positions.md](../old-positions.md).

**How it showed.** A call in other words, a namesake astern, and a ship that only a radar's AIS hears gave nothing.

**Cause.** A list of English words; the rule of the wake; and a report cannot say that its radar has not seen the target.

**Fix.** The list has other languages, and every other safety text is counted and logged. By [E-202's rule](E-202-fix-ahead.md) a namesake is shown once it reaches where the first was first heard, unless it is on that very track, whole minutes behind. Within about a kilometre the two share a label, as any namesakes do.

**Still open.** The radar's AIS, which is counted as `omitted_unmeasured`. Sent as a radar's report, it would bear out any false broadcast. Two ways were tried with `fuse`, on ten minutes of one ship:

| sent as | with no receiver in range | beside a receiver's report of the same broadcast |
| --- | --- | --- |
| a radar's report | shown, and falsely `dark` | loses `unconfirmed`; its variance falls from 404 to 249 m² |
| the same, with a `seen_ms` ten minutes old | not shown | loses `unconfirmed`; 256 m² |

Both are overconfident. It needs a new field of a report, which the tracker heeds and which no agent sends to an older node. That was not built.

A call in words that are not listed is still only logged. To pass on every safety text would raise a distress alert for each unlit buoy.

**Test.** `TestEverySafetyTextIsPassedOnOrCounted`, `TestANamesakeAsternIsReported`; `TestAShipThatOnlyARadarsAISHearsIsReported` and `TestACallInWordsThatAreNotListedIsPassedOn` are marked.

**Cost.** None.
