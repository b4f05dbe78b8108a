# A-2382: a position from a Notice to Mariners was refused

**Found** by typing positions as publications print them, while testing the fix of C-1002.

**How it showed.** `50° 45´·00N., 1° 13´·50W.` was not taken for a position.

**Cause.** The stop after `N` was read as the start of the longitude.

**Fix.** A stop after the latitude's hemisphere is dropped, if a space or a comma follows. It costs nothing.

**Test.** "a position is read as it is written at sea", in `console/tests/picture.spec.ts`.
