# T-63 Autoferry's boats have a second track for a sixth of the time (fixed)

**How it shows.** `coastpic score recorded autoferry`, in revision 0:

| | c3c00e42 | with the bug | the radar alone |
| --- | --- | --- | --- |
| second tracks for each boat-second | 0% | **17.4%**, all with `part_of` | 0% |
| RMSE over all tracks | 8.3 m | 9.5 m | 8.6 m |

**Cause.** One sensor's track of a bow, a stern or a wake was [listed as a part](../parts.md), where it had been fused.

**Fix.** One feed's guest within 30 m of its host is not listed, unless that lies in a crowd. That gave 4.4%, and an RMSE of 7.7 m. Listing fewer ends took it under the limit of 4%.

**Test.** `TestFewOfAutoferrysBoatsHaveASecondTrack`. It needs the recordings.
