# W-752 A merge just after an outage was refused for good

**Found by** an independent check of clients' records, at 7f7373cf.

**How it showed.** One merge of 103 got 400, "one has 0 reports". On real nodes, merges that were retried through an outage of 30 s got it 7 times, and 2 times after one of 20 s. Each track was back under its id within 2 s.

**Cause.** The first steps after an outage have lost the vessels, since no report has come yet. A retry that arrived then found a lost track, took its empty list of sources, and was refused as malformed. A split did the same.

**Fix.** A ruling that needs the sources of a track without any gets 503 in the 30 s after an outage, or if the track is at a border. Otherwise its 400 says that the track is lost.

Among reboots of real nodes, which included outages of 30 and 20 s, no merge then got that 400.

**Test.** `TestAMergeOrASplitJustAfterAnOutageIsToBeSentAgain`.

**Cost.** Nodes' answers have one more optional field. For those 30 s, a merge of a track that is lost for good is retried in vain.
