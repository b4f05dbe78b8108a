# K-59 Water behind a headland looks watched (open)

**Found by** the work on [standing a watch](../standing-a-watch.md).

**How it shows.** The only radar that can see some water falls silent. Another has it within its nominal range, so the badge says Live, and nothing is hatched.

**Cause.** A coast gives only nominal ranges.

**Considered, and not built.** Hatching all of a silent site's range would call well covered water unwatched, which `misleading.spec.ts` forbids. Going by the vessels that went with the site says nothing of empty water, and forgets them once they are lost. A fix needs each site's real cover, stated in the coast file or learned and stored.

**Test.** "water that only a silent radar could see…" in `console/tests/slips.spec.ts`, marked with `test.fail`.

## Fixed: a replay called a suspect site ok

A radar that was 67 m out was `suspect` for 15 s, and `/v1/sites?at_ms=` said `ok`. History was thought to keep no audits. But a recomputed second rests on the final before it, which has the audit that consoles were given. The answer now takes the verdict and the reason from there. Nothing more is stored.
The test is `TestASiteThatWasSuspectIsSoInAReplay`.
