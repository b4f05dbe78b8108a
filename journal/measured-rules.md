# What the rules for slow, fast and seldom heard vessels cost the watch

**Problem.** Several rules judged the prediction between fixes, or began at 3 knots (T-1000, T-1001, T-1002, T-1004, T-1005). To mend them raises more alerts, and a watch must still be able to read its list.

**Counts,** by `coastpic drill`. "Measured" has those fixes with G-1001's. "All" also has [the search for sunken boats](sinkings.md#a-search-that-does-not-go-by-ids), and no longer takes the faster of a pair for a berth.

| run | what is counted | release 0.9.0 | measured | all |
| --- | --- | --- | --- | --- |
| `solent-ais` | every alert | 6 | 6 | 6 |
| `australian-ais` | every alert | 5 | 5 | 5 |
| `danish-ais` | every alert | 3 | 3 | 3 |
| `world-ais` | every alert | 58 | 57 | 57 |
| `harbour-drill`, seeds 1, 2, 3 and 7 | needless; wide passes; all | 5; 719; 3,134 | 5; 720; 3,139 | 5; 720; 3,153 |
| `harbour-drill`, seeds 101 to 112 | the same | 11; 2,127; 9,191 | not run | 11; 2,127; 9,227 |
| `harbour+real+incidents`, seed 2 | the same | 2; 374; 1,356 | 2; 374; 1,356 | 2; 374; 1,362 |
| `bay+real+incidents`, seed 704 | the same | 4; 197; 768 | 4; 197; 766 | 4; 197; 785 |
| `demo`, seed 1, and `fleet`, seed 3 | the same | 0; 0; 16 | 0; 0; 16 | 0; 0; 16 |

"Needless" leaves out the cautions of `lost` for vessels afloat, which are 8, 20, 4, 15 and 0 in the last five rows.

The drill's receivers report more often than real ones, so these counts show the cost of the rules and little of their gain. The gain is in each bug's own scene.
