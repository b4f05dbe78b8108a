# C-13 A replay forgot a vessel that was lost then

**Found by** an independent test of the console.

**How it showed.** A vessel was lost for 35 s and came back. In a replay of the gap the Lost list said "None", and a search found nothing.

**Cause.** The console asked who is lost now.

**Fix.** `/v1/lost` and `/v1/tracks/ID` take `at_ms`, and answer from that second's memory. A replay's list, search and card give it.

**Test.** `TestAReplayKnowsAVesselThatWasLostThen`, of the interface. In a browser, `slips.spec.ts`.

**Cost.** Each such request recomputes a second from its checkpoint.
