# Remote vessels and live ones as one mechanism

**The problem.** Scenes on real nodes found a dozen bugs where remote vessels met a lost track, a border or history. They had three causes: a live track left nothing behind, a fix of 18 hours travelled as mail of 30 s, and a sector knew other sectors' ships only by MMSI. [The package](../internal/remote/README.md) describes what is there now.

## What a live track leaves

| option | outcome |
| --- | --- |
| enter its last state in the register | not built. The register depends only on the log, and live steps read it without waiting for finals. This would tie it to the finals' steps |
| a list of live fixes beside the titles, renewed by each final | **chosen.** It passes through snapshots, divisions and overtaking as titles do. No message says that a track has ended: its fix is simply no longer renewed, so a lost notice loses nothing else |
| the same, and a short list of the live steps' own | **added,** since a track of five seconds ended before any final had it, and revision 0 jumped back for three |

Wrong guesses, each shown by seeded scenes:

- **Giving a new track its remote id in advance** on one sector was kept at first. A remote namesake then had one id on one sector and another on two. Without it, changes of id in revision 0 on `offshore` fell from 2.72 to 0.94 a vessel-hour, and in finals rose from 0.43 to 0.51. After a track's first 15 s they went from 0.80 to 0.73, which still misses 0.5.
- **Showing the live id wherever the vessel stayed in the sector of its live fix** showed one id twice, 6 times in 18 scenes of 20 ships that cross a border. Only the holder of the title may show it. After that, 0 in 42.
- **Naming a namesake by the time of its fix** doubled ships, since fixes share times. It is now the time and the place.
- **Testing only whether another sector lists the MMSI** let a class pass to a namesake once its holder had left cover, differently on one sector and on two. It needs reach as well.

## Missed fixes

| option | outcome |
| --- | --- |
| keep letters for 18 hours | not built: 36 million fixes at 555 a second, and a restart loses them |
| repeat the whole register in turn | not built: it doubles the mail for ever, and mends 200,000 in six minutes |
| ask after a gap, and answer from the register | **chosen.** It costs nothing until mail is missed, and a page of about 7,000 goes every 5 s |

Letters stay, as the way to be in revision 0 and because release 0.9.0 reads them.
When two namesakes want one seat, moving the junior to any free seat left two registers with different ids, at the 34th seed. Moving it to the lowest that no senior has agrees on all 300.

## Cost

`BenchmarkCover` has 200,000 remote vessels, of which 12,000 are live and 12,000 have left cover. These are single runs on two cores of a busy machine.

| | 0.9.0 | now |
| --- | --- | --- |
| each picture's sheet | 26 ms | 82 ms. It was 162 before namesakes were sorted out in parallel, and held by pointer |
| each final | | 36 ms |
| each fifth notice | | 5 ms |

A coast with no remote site, late fix or mark notes no live fix. The sheet is made for each revision that is read, and draws the vessels that have left cover anew each time. To keep those for a turn, as blocks are kept, is the next gain.
