# W-16 A crowd to the south hid a collision

**How it showed.** With a zone's `collision_s` at 300, two ships met head on just north of 1,100 boats, with no alert. One site's 1,100 false tracks hid a collision that four others saw.

**Cause.** The search for neighbours stopped after 1,024, counted from the south.

**Fix.** Every vessel first looks as far as the default limits, and only then as far as a zone's. A search takes the nearest rows first, up to 4,096 tracks.
What one site alone heaps up, beyond 32 tracks in a square of about 400 m, is searched afterwards and has its own bound.

**Cost.** None that the drill shows: it finds the same passes.

**Tests.** `TestLookingFurtherAheadHidesNoCollision` and `TestOneSiteCannotHideACollisionThatOthersSee`.

**Attacked.** One site could still hide a collision that others saw, with just two false tracks: stopped near the meeting, they made it a harbour's routine.
Where several sites hold both vessels, the stopped ones may now not all rest on one site (`TestOneSiteCannotInventAHarbourAroundACollision`). The drill and the real recordings raise as many alerts as before.
Two ships that rested on one receiver could still be given a harbour by any other site. Now only the site on which the pass rests is believed alone, and the test has that case.
