# C-422 With a sector down, one call was shown as two

**Found by** an independent test of the clients and connectors.

**How it showed.** The console kept the dead sector's alert beside the other sector's copy, and sounded it after the copy was acknowledged.

**Cause.** Kept alerts were matched by `id` alone.

**Fix.** They are matched by `folded` too.

**Test.** "a call whose sector is down is not kept beside its copy" in `console/tests/sectors.spec.ts`.

**Cost.** None.
