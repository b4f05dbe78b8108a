# C-522 A change of waters misplaced or dropped a dead sector's emergency

**Found by** an independent reading of the console.

**How it showed.** With its sector down, an emergency outside newly chosen waters stayed in their list, as the desk's own. By reading, one that had been outside the former waters vanished, even on choosing the whole coast.

**Cause.** The list of the waters kept all that was out of reach, and the list of the whole coast's calls was emptied.

**Fix.** Both lists are joined, and sorted anew by position (`changeWaters`). One that may lie anywhere stays the desk's own.

**Cost.** None.

**Test.** "a call whose sector is down follows a change of waters" in `console/tests/sectors.spec.ts`.
