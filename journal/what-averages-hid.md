# What the averages hid

**Outcome.** The scorer now counts rare and large mistakes, scores each kind of vessel apart, reads real recordings, and can
score any build. By this yardstick commit `901194a`, which met nearly all of our earlier limits, fails on every kind of traffic
that its own simulator did not make. [the page on scoring](../internal/trial/score/README.md) has the definitions, and [scoring](scoring.md) the earlier choices.

## The problem
On other people's data the picture had tracks kilometres off, ellipses of kilometres on honest ships, and large ships shown twice.
Part of the fault was the simulator's, which made none of the causes. The rest was the scorer's: it would have passed them.

| what went wrong | why the scorer missed it | what it measures now |
| --- | --- | --- |
| a few tracks far off and sure of themselves | a mean over a million samples hides a few | their number, which must be 0 |
| a few vast ellipses | a median does not move | the geometric mean of the area |
| honest ships `disputed`; wrong MMSIs | no limit; not measured | a limit for each |
| ids that change under the operator's eyes | mixed with the changes that the contract allows a new track | those after a track's first 15 s, apart |
| large ships, tugs, victims of an attack | a few in a hundred | limits of their own |

## Commit 901194a by this yardstick
Revision 0, the worst of seeds 7001 to 7005, by `coastpic score --program`. Bold is a miss. Area is over the oracle's.

| scenario | ANEES | gross errors | area | missed | doubled | false | wrong MMSI | late changes of id an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `strait` | 0.37 | 0 | 1.14 | 0.12% | 0.18% | 0.04% | 0.17% | **1.2** |
| `coast` | 0.40 | **10** | 1.15 | 0.11% | **0.21%** | 0.22% | 0.11% | **0.9** |
| `foreign-dense` | 0.83 | **41** | 1.14 | **0.77%** | **4.5%** | 0.12% | **1.2%** | **6.5** |
| `bay+labels+makes+long` | 0.51 | **20** | **1.33** | **0.53%** | **0.69%** | **4.2%** | **3.4%** | **5.3** |
| `harbour`, with hulls | **3.6** | **85** | 2.3 | **6.7%** | 9.5% | 6.3% | 17% | 109 |

The second row is the lesson. Our own full coast had gross errors all along, under an ANEES of 0.40.

On the real radar and lidar it reads an ANEES of 1.43 and doubles 13%, where the radar alone reads 0.70 and doubles none.
On real AIS it puts moored neighbours with different MMSIs into one track, for up to 407 track-seconds of a six-minute recording.

## Choices
- **Existence is judged by its worst band.** Nearly every track states over 0.95 and is real, so a mean over tracks would look
  well calibrated whatever the doubtful ones say. With `small+real`, tracks that stated 0.6 were real 4% of the time.
  It has no limit, since one long-lived piece of clutter can fill a band.
- **The oracle that knows hulls** is told exactly where on the hull each report lies, and subtracts that. No service can know as
  much, which is why its limit is 1.3 times the error and there is none on area. It is itself honest: ANEES 0.7 to 0.8 on `small+real`.
- **"The pull is refused or flagged"** needed a number. A track that refuses it still has a 99% ellipse, so we allow 1% of
  seconds outside it and unflagged, from 20 s after the pull begins.
- **Runs with hulls or attacks also have a limit on misses.** Otherwise a picture could meet the others by leaving the hard vessels out.
- **Another build is scored through its `fuse` command and files,** not by its own `score`, whose measures differ. On `strait`, seed 1,
  the two ways gave the same figures for the same code, at 60 and 51 core-seconds.
- **Real AIS goes through the site agent's own code** without its clock, so 84 minutes take seconds. Its spool and its link are not exercised.

## What we got wrong
- Ghosts were first shown for 102% of their lives. We had divided tracks by reports, and a ghost can have two tracks, or coast.
  Each ghost now counts once a second.
- We expected the oracle's search for weights to be the scorer's main cost. It was 4% of a run; finding each source's report among
  its label's was over 20%, from following a pointer for each comparison. Keeping the times side by side, and sweeping old reports every
  8 s, took a run of the strait from 51 to 34 core-seconds on a busy machine, with the same figures.
