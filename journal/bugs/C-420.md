# C-420 On a long link the console set its clock only once

**Found by** an independent test of the clients and connectors.

**How it showed.** At a round trip of 0.6 s, one slow answer at sign-in left a live picture `Stale` for good.

**Cause.** After the first, only answers within 0.5 s set the clock.

**Fix.** Any answer within 0.5 s of the quickest does.

**Test.** "one slow answer does not leave the clock wrong" in `console/tests/sectors.spec.ts`.

**Cost.** None.
