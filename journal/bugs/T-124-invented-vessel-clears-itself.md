# T-124 An invented vessel cleared itself

**Found by** an independent test of scenes.

**How it showed.** It was `disputed` for 37 s at most.

**Cause.** It taught the fusion that the other radars were blind there.

**Fix.** A dark track that has gone unseen for 10 s teaches nothing, and a third of that silence then keeps it in doubt.

**What failed.** The first half alone passed one seed of three, since it sailed on to where less was known of the others' views.

**What is left.** In one of ten further scenes it was never disputed at all. That was not traced, and has no test yet.

**Test.** `TestAnInventedVesselStaysDisputed`.

**Cost.** A real craft that only one of three radars sees stays `disputed` too.
