# K-59 Water behind a headland looked watched

**Found by** the work on [standing a watch](../standing-a-watch.md).

**How it shows.** The only radar that can see some water falls silent. Another has it within its nominal range, so the badge says Live, and nothing is hatched.

**Cause.** A coast gives only nominal ranges.

**Fix.** Within the range of a site that has worked and is now out, the badge no longer says Live. It says "Partial, perhaps water unwatched", which is all that is known. A site that was never heard has taken nothing away.

**Rejected.** Hatching all of that range would hide where water is surely unwatched. Going by the vessels that went with the site says nothing of empty water, and forgets them once they are lost.

**Cost.** Well covered water is Partial too while any of its sites is out. The `blind` alert still goes by nominal ranges.

**Test.** "water that only a silent radar could see…" in `console/tests/slips.spec.ts`.

## Fixed: a replay called a suspect site ok

A radar that was 67 m out was `suspect` for 15 s, and `/v1/sites?at_ms=` said `ok`. History was thought to keep no audits. But a recomputed second rests on the final before it, which has the audit that consoles were given. The answer now takes the verdict and the reason from there. Nothing more is stored.
The test is `TestASiteThatWasSuspectIsSoInAReplay`.
