# Fixes that are written and not merged

Each commit is in the history, and none of its files is in the tree. None has passed the full CI. Pick from it, and test it.

| commit | what it holds | what stopped it |
| --- | --- | --- |
| f3cdd018 | T-100 to T-109, T-120, T-121, T-123, T-125, T-126, C-8, A-101, A-105, T-62, T-64, T-90 | `TestAVagueGroupBesideABetterOneIsLeftOverUnlessAllSeeIt` fails. Random scenes still show T-104, T-105, T-107 and T-108. False tracks rose from 11.5 to 13.3%, doubled long ships from 13 to 20%, and `hull-spoofers` has 94.75% inside, for 95. One imported test's limit went from 10 to 16 |
| e7d7633d | R-2, E-100, E-101, E-104, E-108, E-109, E-113, E-154, E-157, E-159, E-162 | it conflicts with the new design of calls. The client's window is not mended |
| 0d228a66 | `skip` behind waiting finals (K-6), administrators' stale reads, expired evidence, scans that are held open | no time for CI |
| e1801492 | further fixes of alerts | unfinished |
| dbb016f2 | fixes at borders | unfinished |
| 8a646029 | folders of 18c5b366 with calls, stopped 10 s into a stretch | all three failed before 1f54d248, and were not run after it |
| 86153a0a | the tree of two refused submissions | it has features too |

## Merged, but not confirmed

1d977480 and 1f54d248 aim at L-100 to L-102, L-105, L-106, L-109, H-100, H-101, H-104, K-1 and K-2. No run of their scripts is recorded, so the README still lists them.
No independent test has attacked any merged fix, nobody has reviewed the changed tests, and no cost was measured. T-110's patch has no test of its own; its trade is 3 overconfident loops of 200 for 26, and 19 honest coasts too wide for 11, as measured when it was proposed.
K-5, K-33, K-54 and K-70 were not traced. Most open bugs have no marked test.

## Runs of CI

One full run was made, on a434ef1c and a busy machine. It failed two tests.

- `TestTheCoreGivesTheSameBitsOnEveryProcessor`: T-110's patch had a fused multiply-add, since mended.
- `TestOverSlowLinksLeadersLastAndANodeThatStartsLearnsTheTime`: a node stayed at "log directory: it is catching up". An independent test saw the same on 18c5b366 at that round trip of 600 ms, so it is probably P-202. The cause is not traced.
