# K-45 The guides contradicted each other in fifteen places

**Found by** the reader who listed every promise.

**Cause.** Limits were written where they were found, and the promise that they limited stood elsewhere.

**Fix.** Where a promise and a measurement differed, the promise stays, and the measurement is a known issue. Where two descriptions differed, we read the code or its test, and mended the loose one.

| | the two statements | settled |
| --- | --- | --- |
| 1 | A revision holds all that was saved; some lacked a report | the promise stays: K-5 |
| 2 | Deadlines hold with one machine failed; 2.1 s and 4.8 s were measured | the promise stays: K-36 |
| 3 | The full coast fits on 4 cores; it missed deadlines there | `sectors.md` now says both |
| 4 | Recovery takes about a minute; it takes minutes | the figure now stands once, in `promises.md` |
| 5 | A node stays under 4 GiB; it can take 7 | K-24 is fixed, and the larger figure is gone |
| 6 | An outage's seconds keep their finals; they may have no picture | the API's text was older than [S-35](S-35-finals-of-a-long-silence.md). After an upgrade it is still true: [H-479](H-479-empty-finals-and-an-upgrade.md) |
| 7 | An export lists refused reports; some are in none | the API's text now names those that reach no log |
| 8 | A restore loses up to 15 s; a backup may be five minutes behind | the promise stays: H-400 |
| 9 | Findings outlast an upgrade; some things are learned again | both hold. `tracking.Lesson` carries what stands against a site, and `administration.md` now says so |
| 10 | A write needs only the directory; `revoke` needs every sector | the changelog now names that exception |
| 11 | `/metrics` is open on loopback; over HTTPS it needs a token | it is open only on plain HTTP, which only loopback may serve |
| 12 | 99% inside the ellipse; 98.5% | both are owed: the first pooled, the second by each run. K-50 misses the second |
| 13 | Each vessel is shown once; each track is | `promises.md` now has the stronger one |
| 14 | Every act can be undone; the last 4,096 can | the promise stays: [W-479](W-479-old-acts-cannot-be-undone.md) |
| 15 | A greedy console delays nobody; it delayed pictures by 4 s | the promise stays: A-25 |

**Test.** None of its own. Each bug that is named has one.
