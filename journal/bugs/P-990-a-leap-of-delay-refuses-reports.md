# P-990 A sudden delay between centres refuses reports of the full coast (open)

**How it shows.** Three nodes in three centres, 40 to 60 ms apart, carry `coast`. Every round trip leaps to 300 ms for 15 s.
Acknowledgements take over a second throughout, and pictures are late for 6 s. 225,304 timely reports were refused or unanswered in that run. None that was acknowledged was lost.
`fifty`, a fifth of the load, misses no deadline under the same leap.

| [run](../promise-runs.md) | links | timely reports refused | pictures late |
| --- | --- | --- | --- |
| 215 | BBR | 225,304 | from 3 to 8 s after the leap |
| 217, with a witness, on a busier machine | BBR, and TCP buffers of 32 MiB | 442,290 | from 1 to 28 s after |
| 218, where the delay stayed | CUBIC | none in 30 s | from 11 s after, to the end |

**Cause.** Not found. Larger buffers do not cure it, and without BBR the log falls behind too, more slowly. BBR keeps its old least round trip for 10 s, which may explain the refusals.
We did not rule out the one process that delayed the packets.

**Test.** None. It needs the full coast, and the simulation has no TCP.
