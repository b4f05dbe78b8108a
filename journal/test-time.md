# A quick `make test`

**Problem.** `make test` took over half an hour on four cores, and should take under ten.

| option | why, or why not |
| --- | --- |
| `testing.Short` in each long test | hundreds of edits, for packages that are long throughout |
| fewer seeds or faults | it would weaken the tests |
| **leave out seven packages of trials, the named sweeps, most browser tests and the race detector** | no test changes. `FULL=1` brings all of them back, and CI sets that |

A name in `make/long-sweeps.txt` that goes stale only makes `make test` slower.

The tests of open bugs each ran in a process of its own, and could fail nothing. They are now skipped, and `make test-known` runs them. That takes their load off CI's tests on real time.

## The desk under the race detector

`cluster/desk` took 20 minutes there, the longest part of CI. Its tests drive real sectors on one goroutine, and ran one after another: 154 s without the detector, which slows that arithmetic eightfold.
They share nothing, so every test, and every seed of a storm, now runs in parallel. None was changed otherwise.
