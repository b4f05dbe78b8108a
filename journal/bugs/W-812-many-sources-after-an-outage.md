# W-812 A merge that named over 8 sources was refused for good just after an outage

**Found by** an independent test of [W-752](W-752-merge-after-an-outage.md)'s fix.

**How it showed.** 12 radars saw each boat, and all nodes were killed for 30 s. 4 merges of 4 that named their sources, as the console does, got 400. The same requests got 200 about 2 s later.

**Cause.** The sources of the sites that had yet to resume counted as having left the track.

**Fix.** In the 30 s after an outage, such a merge or split gets 503. On three real nodes none of 12 then got 400, and none of 12 when the sites resumed 2 s late.

**Cost.** For those 30 s, a request with wrong sources is retried in vain.

**Test.** `TestAMergeOrASplitJustAfterAnOutageIsToBeSentAgain` now names nine sources too, and fails without the fix.
