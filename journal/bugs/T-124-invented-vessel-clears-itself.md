# T-124 An invented vessel cleared itself

**Found by** an independent test of scenes.

**How it showed.** It was `disputed` for 37 s at most.

**Cause.** It taught the fusion that the other radars were blind there.

**Fix.** A dark track that has gone unseen for 10 s teaches nothing, and a third of that silence then keeps it in doubt.

**What failed.** The first half alone passed one seed of three, since it sailed on to where less was known of the others' views.

**One scene in twenty** had another cause. The two radars that missed it seemed related, by chance, on their three boats. Their silence was one vote, where 1.5 are needed.
For the flag, only sites that plainly share a feed are now one. Existence goes by the old count, so nothing more is hidden. `harbour` disputes 1.26% of honest vessels, for 1.24.

**Test.** `TestAnInventedVesselStaysDisputed` and `TestAnInventedVesselIsDisputedByTwoCautiousRadars`.

**Cost.** A real craft that only one of three radars sees stays `disputed` too.
