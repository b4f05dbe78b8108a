# A quick `make test`

**Problem.** `make test` took 36 minutes on four cores, and should take under ten.

We timed each package's tests in processor seconds, without the race detector: sector 268, offline 176, released 163, log 152, archive 152, desk 74, upgrade 56, tracking 55, and under 50 for each of the others.
We did not time `live`, `bubble`, `drill`, `promises` and `score/feed` that way. Each takes 3 to 8 minutes of CI's clock.

| option | why, or why not |
| --- | --- |
| `testing.Short` in each long test | hundreds of edits, for packages that are long throughout |
| fewer seeds or faults | it would weaken the tests |
| **leave out seven packages of trials, ten named sweeps, most browser tests and the race detector** | no test changes. `FULL=1` brings all of them back, so CI runs just what it ran before |

A name in `make/long-sweeps.txt` that goes stale only makes `make test` slower.

**Measured** at e34f2617 on four cores of an AMD EPYC. From nothing, with the linters and the S3 server to build, it had not finished in 13 minutes. The next two runs took 486 and 404 s, without the browser tests, which a wrong argument stopped. That is mended.
