# K-59 A replay calls a suspect site ok (open)

**Found by** the work on [standing a watch](../standing-a-watch.md).

**How it shows.** A radar that is 67 m out is `suspect` for 15 s. Asked about a second among those, `/v1/sites?at_ms=` says `ok`.

**Cause.** History keeps no audits. It knows only whether a tracker had hung.

**Tried.** Nothing yet.

**Test.** `TestASiteThatWasSuspectIsSoInAReplay`, marked. Water behind a headland has no test, since a coast gives only nominal ranges.
