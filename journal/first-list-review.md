# A review of the fixes for gaps and hidden vessels

**Problem.** The fixes in [unproven-times.md](unproven-times.md), [two-clocks.md](two-clocks.md) and [never-hidden.md](never-hidden.md) restated many tests, and had run mostly on simulated nodes.
So each restated test was held against its old form, and the real programs were put through ordinary faults.

## Faults found

| fault | how it showed | fix |
| --- | --- | --- |
| Every node loses its logs and keeps its history. After `found` or `admit`, nothing names the loss | on real nodes, an export of 2,429 lines came back empty, with no `unproven` time and no gap | below |
| A restore's time is never named if all nodes are killed within a second of founding | by reading, and then `TestARestoresTimeIsNamedThoughItsNodesAreKilledAsTheyFound` | below |
| A sector that begins new rules has no secret until its node restarts, so [S-18](bugs/S-18-short-fingerprints.md) returns at every upgrade | by reading, and then `TestASectorHasTheSecretHoweverItBegan` | `replayRemains` keys it |

The first two have one cause: new logs know nothing of the history that they are founded on. A restore was known only by a mark in the copy of the directory, which the first save removes.

| option | outcome |
| --- | --- |
| note the restore more often than once a second | narrows the window, and does nothing for lost logs. Not built |
| **a founder that has history writes its end to a file before founding, and removes that once the directory has the fact** | chosen. It replaces the case for restores |

## Tests

| test | what it had stopped asking | now |
| --- | --- | --- |
| three of a track that slows as it coasts | that the track is ever dropped | dropped by 220, 310 and 660 s. It sinks at 60 s, and goes at 205, 292 and 640 s, where the old test asked for 130 |
| two of a dragged track | the count of tracks after a swerve; whether the ellipse reaches the vessel | both, and that the vessel's own track holds it |
| a broadcast far from its twin | which track has the MMSI; whether the ellipses hold the boat | both |
| a reflection | that it is flagged | `ambiguous`, with a low published existence |
| a ship that switches off under a doubting radar | that its track is within 100 m: any track counted | that again |
| a new fix and a new echo | anything, from 15 to 35 s | a bound that holds |

All pass with no change to the tracker. The restated tests of restores, stopped upgrades, backups, evidence, compact frames, fingerprints, sign-in, hung radars and passes were as strict as before.

## Real programs

Three nodes and three sectors on one busy machine, under `borders` at 1,600 reports a second.

| what was done | what came of it |
| --- | --- |
| rolling upgrade from 4f62cb78, under `coastpic check` | every promise kept; no `missed_ms` |
| upgrade of stopped nodes, and of killed ones | nothing lost; finals say `unheard` and `missed_ms`. `check` fails its row on `unheard`, which knows no such excuse: the row now says so |
| back to 4f62cb78 and forward again, after an `admit` | both start, and the unproven times survive |
| compact frames, live and then after one restart, a kill of all, and a restore | all 253 the same each time |
| frames that 4f62cb78 served live, fetched after the upgrade | all 183 differ, since it did not round them ([P-710](bugs/P-710.md)). They are not kept, so that stays |
| backup of a node that had been dead for 33 s | fails, and passes with `--stopped` |
| two nodes of three restored | none serves, even after `found` or `admit` |
| two restores, with a kill and an emptied disk between | both times are listed; `verify` of the backup finds no problem |
| evidence from before an upgrade, across one, before a backup's end and after it | none is called forged |

**A bad run.** The first two upgrades broke "finals equal an offline recomputation", in 339 of 344 and 188 of 189 finals. The new program's `check` had recomputed the old program's finals.
With the old program's `check`, a rolling upgrade and one of killed nodes broke none of 322 and 190.

## The cost to `fuse`

| scenario | CPU | T-900's and `showUncovered`'s functions | the two clocks |
| --- | --- | --- | --- |
| `coast`, 40 s, 4.9 million reports | 123 s | 0.09 s | 0.77 s |
| `strait+dark+hulls`, 70 s, 1.5 million | 61 s | no sample | 0.24 s |

Those are from profiles. Run alternately on the second, 4f62cb78 took 52.7, 54.3 and 58.0 s of user time, and the new program, with all its other changes, 54.1, 57.8 and 55.9 s. It raised 66 `collision` alerts for 65. Nothing needed mending.

## Left

- An export of reports or evidence does not itself say that its time is unproven.
- A reflection's ellipse reaches its ship only if the two were one track, or lie within 300 m (by reading).
- If `admit` is run on several nodes at once after all logs are lost, one can say "had no need to give anything up", since another's word founded the cluster.
- The feeds' warnings and sign-in were read, and not run against real programs.

## The last checks, at bdc2ce84

- The scoreboard's 363 figures are those of its baseline. Nobody else has yet checked that it is as strict as the limits that it replaced.
- The scripts of 19 earlier bugs of the tracker pass on five fresh seeds, as do the ten field inputs.
- Of 200 fresh loops, none is overconfident, or misses its limit for `bound_m`. 39 are too wide when their sites are honest, and one that multiplies lacks a track for a tenth of its vessels' seconds.
- `make test` has not been timed on four cores since it was made quick.
