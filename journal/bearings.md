# Bearings beside the tracker

**Outcome.** Two finders of 2° list the caller among 200 vessels 99 times in 100, and their crossing holds it 99.9 times. The tracker does not know of them.
**One target is just missed:** 2 of 121,507 candidates lay over four sigmas off their line.

## The problem

A caller on the radio often gives no position. A bearing fits every vessel along its line: about 50 in the simulated strait. So to fuse one is a guess, which could move or name the wrong vessel.

| design | why not |
| --- | --- |
| a report with a long thin ellipse | it would found a track, and be associated with one of the 50 |
| rank-one information in the tracker, once one vessel has fitted for several looks | a call lasts seconds, and 2° is far vaguer than any radar, so it would get no weight |
| **a book of bearings, held against the drawn picture** | chosen |

The first two were reasoned about, and not built.

## Figures

`TestTwoFindersListTheCallerAmongTwoHundredVessels` has the method. On `small`, seeds 1 to 4, another vessel calls in each of 300 s. The finals are scored.

| seed | caller fits both lines | inside the 99% ellipse | named; wrongly | candidates of lines; over four sigmas off |
| --- | --- | --- | --- | --- |
| 1 | 298 | 300 | 1; 0 | 28,315; 0 |
| 2 | 295 | 300 | 0; 0 | 30,557; 2 |
| 3 | 298 | 299 | 3; 0 | 31,554; 0 |
| 4 | 298 | 300 | 0; 0 | 31,081; 0 |

The gate includes the track's own error, so a vague track can be listed while its vessel lies further off. A hard limit at four of the line's sigmas would hide a caller close to the finder.

The crossing is the covariance intersection of two lines, which is twice their product's covariance. At random places, angles and ranges up to 50 km, it held 99.9% with independent errors, and 99.7% and 99.3% with errors that were equal or opposite.
About 11% of those pairs were too near to parallel to cross. The ellipse does not grow with age: it is of the call's time, and otherwise a repeat would shrink it.

A sheet of 20 lines against 12,000 tracks in reach takes 18 ms of a busy Xeon's core (`BenchmarkSheet`), once for each revision that is drawn. A coast with none draws no sheet.
With 50 cameras of 20 lines each along a coast (`BenchmarkCameras`) it took 615 ms, since each line tried every track of its latitude. One box for all the lines from a place made that 75 ms.

## The other decisions

- **A record of their own,** as calls have. History keeps such records whole, so it has no new column. The export of mail lists them, since finals depend on them.
- **Their own ledger.** That of reports is rebuilt from history's rows. So the book is in the snapshot, and each entry has its record's number: a replay then gives the first verdicts again.
- **A line names nobody if it reaches another sector,** whose tracks this one lacks. A crossing can, if its ellipse does not.
- **A crossing names nobody if either site has a second line of that time.** Labels mean nothing at another site, so half of the crossings of two callers are false.
- **Consoles ask for them,** and only while `GET /v1/sites` says that some site has sent one. The compact frames stay as they are.
- **A scope sees none.** A line gives away a site, and its candidates a hidden vessel.
- **The agent's two forms** were tried on no real finder. We had no maker's protocol to read.
