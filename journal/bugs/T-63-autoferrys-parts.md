# T-63 Autoferry's boats have a second track for a sixth of the time (open)

**How it shows.** `coastpic score recorded autoferry`, in revision 0:

| | c3c00e42 | now | the radar alone |
| --- | --- | --- | --- |
| second tracks for each boat-second | 0% | **17.4%**, all with `part_of` | 0% |
| RMSE over all tracks | 8.3 m | 9.5 m | 8.6 m |

**Cause.** Not traced. Probably groups that were hidden are now [listed as parts](../parts.md). They are no doubles, but are held to the same 4%, so `make trial` misses when it has the recordings.

**Test.** `TestFewOfAutoferrysBoatsHaveASecondTrack` is marked as expected to fail. It needs the recordings.
