# A quick `make test`

**Problem.** `make test` took over half an hour on four cores, and should take under ten.

| option | why, or why not |
| --- | --- |
| `testing.Short` in each long test | hundreds of edits, for packages that are long throughout |
| fewer seeds or faults | it would weaken the tests |
| **leave out seven packages of trials, the named sweeps, most browser tests and the race detector** | no test changes. `FULL=1` brings all of them back, and CI sets that |

A name in `make/long-sweeps.txt` that goes stale only makes `make test` slower.

The tests of open bugs each ran in a process of its own, and could fail nothing. They are now skipped, and `make test-known` runs them. That takes their load off CI's tests on real time.
