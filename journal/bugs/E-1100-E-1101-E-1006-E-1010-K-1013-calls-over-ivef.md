# Calls vanished over IVEF

**Found by** scripted trials of two real coasts, and of another maker's messages written from the schema.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| E-1100 | a beacon in a "fused" record raised nothing, and ships had no names | only a transponder's record was read, and any other erased it | each source's record is kept. "Fused" counts as a transponder's, and a beacon's number is taken from any |
| E-1101 | a beacon under test was an emergency next door | status 15 was dropped both ways | it is written, and read for beacons |
| E-1006 | a fix of 20 minutes ago raised nothing next door | it was dropped as unmeasured before anybody looked for a call | it is passed on as a call, with its age. So is a manual track's distress |
| E-1010 | a ship that had left the neighbour's cover could not call it for ten minutes | every status of a `returned` track was dropped | the sender marks `own-call` once the neighbour has not been a source for 15 s |
| K-1013 | a call with no MMSI raised nothing next door | its track had no status | the track has the status that asks for help. One in distress by a message goes as status 13 |

**What was not taken.** A mark that stays with a call from its start. Two coasts that both hear a ship would each call the status their own, and keep it up for ever.
Counting from the neighbour's last report, in place of its leaving the sources, fails in the same way: a receiver's last status stands for three minutes.

**Tests.** Those of `site/every_call_test.go`, and `TestEachSourcesRecordOfAVesselIsKept`.

**Cost.** One more flag in `coastpic.flags`, which an earlier reader passes over. A call that has no track is still not carried, and a vessel that only a database or a person names is still shown dark, without the name.
