# T-977 Autoferry's two boats change places as they pass (open)

**How it shows.** `coastpic score recorded autoferry` counts 10 changes of id, where the radar alone has 3 and 6 are allowed. 4f62cb78 has the same 10.

**Cause.** Eight fall within 5 s of scenario 2, where the boats pass about 20 m apart. Both tracks keep their ids. But the weight goes to and fro between the lidar and the radar, so each track is in turn the nearer to the other's boat.

**Test.** `TestAutoferrysBoatsKeepTheirIDsAsTheyPass`, which is marked as expected to fail, and needs the recordings. `TestFewOfAutoferrysBoatsHaveASecondTrack` failed for this alone. It still holds every other limit of the recording.
