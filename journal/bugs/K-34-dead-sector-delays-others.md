# K-34 A dead sector made others 3.7 s late (no longer shows)

**Found by** fault run 146, at 01278bb3, under a load average of 70 to 280. It was never traced.

**What we ran.** The same command: `faults --seed 8111 --faults 5 --sectors --nodes 6 --scenario borders+incidents --strait-vessels 120`, under a load of about 150. None of 292 pictures of other sectors was late.
On six simulated nodes we killed, froze and cut the power of one sector's three. Seven consoles watched the other sector, four of them with the struck nodes on their lists. The longest time between pictures was 1.5 s.

**Likely cause.** Live pictures waited for finals, and [no longer do](../present-first.md). We changed nothing. `TestADeadSectorDelaysNoOthersPictures` holds it.
