# C-572 With its sector down, an emergency lost its place

**Found by** an independent test of calls for help.

**How it showed.** The row went from its ship's track to "No position", or 84 km to a namesake. It came with the fix of C-422.

**Cause.** Any copy of a kept call took its place, even one that knew less.

**Fix.** If no copy that is left lies there, the call is kept apart, under the id of the copy that is out of reach (`partFromCopies`).

**Cost.** Such a call has two rows until its sector is back.

**Test.** "a call whose sector is down is kept beside its copy" in `console/tests/sectors.spec.ts`.
