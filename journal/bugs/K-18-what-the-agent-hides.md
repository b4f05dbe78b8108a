# K-18 The agent missed some calls and vessels

**Found by** a reading of [old-positions.md](../old-positions.md).

**How it showed.** A call in other words, a namesake astern, and a ship that only a radar's AIS hears gave nothing.

**Cause.** A list of English words; the rule of the wake; and a report cannot say that its radar has not seen the target.

**Fix.** The list has other languages, and every other safety text is counted and logged. By [E-202's rule](E-202-fix-ahead.md) a namesake is shown once it reaches where the first was first heard, unless it is on that very track, whole minutes behind. Within about a kilometre the two share a label, as any namesakes do.

**The radar's AIS** was at first left out. Sent as a radar's report, it would bear out any false broadcast. Two ways were tried with `fuse`, on ten minutes of one ship:

| sent as | with no receiver in range | beside a receiver's report of the same broadcast |
| --- | --- | --- |
| a radar's report | shown, and falsely `dark` | loses `unconfirmed`; its variance falls from 404 to 249 m² |
| the same, with a `seen_ms` ten minutes old | not shown | loses `unconfirmed`; 256 m² |

Both are overconfident. Such a target now has a label that begins `via-ais:`, and the tracker reads it only while no report of a shown vessel accounts for it (`tracking/via_ais.go`). Alone it is `unconfirmed`, and not `dark`.
A label needs no change to the log, mail or history, as a field would. We rejected taking it for a nameless transponder, which would double each ship that a receiver names.
Letting its track lapse by itself once a receiver spoke also failed: for 15 s it passed for an echo that had measured the hull, and the variance was 240 m² for 2,023. It now ends at once.

**Words that are not listed** are passed on as a call of the kind `safety`. Each text raises one caution, since an emergency for each unlit buoy would teach operators to ignore them. It flags no track, and is kept apart from its sender's calls.

**Upgrades.** An older cluster would misread both. So an acknowledgement states the `vocabulary` that every sector's rules understand, and the agent withholds them until then.

**Tests.** `sector/via_ais_test.go`, `site/vocabulary_test.go`, `TestAShipThatOnlyARadarsAISHearsIsReported`, `TestACallInWordsThatAreNotListedIsPassedOn`, `TestEverySafetyTextIsPassedOnOrCounted`, `TestANamesakeAsternIsReported`.

**Cost.** More reports on a radar's link, and more cautions: one from each sector that hears a text. A ship that only a radar's AIS hears is still left out while it keeps pace within some 200 m of a shown vessel, or more where the radar is vague.

**What that left.** That is a missing vessel, so a second reader listed it again. Two at 150 m have one track, and at 1,000 m two.

**Fixed by [showing what a site is sure of](../never-hidden.md).** A radar's AIS target under way gets a hull's allowance only along its course. `TestAShipThatOnlyARadarsAISHearsIsShownBesideACompanion` holds that.
