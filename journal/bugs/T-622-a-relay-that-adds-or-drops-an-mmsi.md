# T-622 A relay of unsent states was a witness if it added or dropped the MMSI

**Found by** an independent test of [T-240](T-240-copies-that-differ.md)'s fix. c6dd09d8 has it too.

**How it showed.** A radar that is a degree out sends every second state. Another site passes on the rest, and only one of the two gives MMSIs. For minutes, 51 to 85% of those boats' seconds are outside `bound_m`, and none is `unchecked`. A real node shows it too.

**Cause.** The search for copies passed over a pair if either had an MMSI, while `Apart` joins a pair only if both have. So a mixed pair was never doubted.

The doubts of a new track and of a late one had the same gap. All three took an MMSI to mean a transponder's fix.

**Fix.** They now spare only a receiver's report with a fix's covariance, and the search spares that only as an original. So a relay that the coast file calls a receiver is found too.

| through `fuse`, 8 scenes each | outside `bound_m` before | after |
| --- | --- | --- |
| the relay adds the MMSI | 67.5% | 0 |
| the relay drops it | 66.7% | 0 |

In the tests' waters, with reports 2, 3 and 5 s apart, the bound failed in 102 scenes of 120 each way. It now fails only as it does with no MMSI ([T-240](T-240-copies-that-differ.md)).

**What failed.** `isBareFix` takes any first report for a fix, since it has no earlier claim. One such report let a receiver's copy confirm its original's alignment for ten seconds.

**Cost.** A named track that a filter has been at waits about 40 s to be a witness, as a dark one does. [T-820](T-820-a-receiver-that-filters-checked-no-new-track.md) has since spared most receivers' tracks. Before that, with T-240's last fix, `score sweep --quick --honest 40 --faulty 40 --from 740001` has 44.7% of the honest coasts' tracks `unchecked`, for 42.8, and 55.4% of the faulty ones', for 54.3.
Its shares inside and missed changed by 0.01% at most. On two seeds of six of the trial's rows they moved by up to 0.04%, either way, since a copy also loses its vote.
Forty random loops gave the same verdicts. Ships that broadcast are now searched too, and that time was not measured.

**Tests.** `TestACopyOfUnsentStatesIsNoWitnessThoughItAddsAnMMSI`, and the two after it. `TestANewFixAndANewEchoAreTwoWitnesses` holds the other side.

**What is left** is [T-740](T-740-a-receiver-that-relays-a-radar.md).
