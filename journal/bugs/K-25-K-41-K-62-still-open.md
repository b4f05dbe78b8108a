# K-25, K-41, K-62 Large loads miss their deadlines (open)

**Found by** a review of the guides, the journal and earlier runs.

## K-25

**How it shows.** After an outage pictures are late for 45 s on 4 cores, and never return on 2. `make outages` fails, also on memory (4,161 MiB for 4,096).

**Test.** `TestNoSecondIsSkippedFromAMinuteAfterTwoOutages`, marked.

## K-41

**How it shows.** Five and ten coasts have a p99 of 2.0 and 8.6 s, and 5 to 19% of finals take over 15 s. Without `traffic` in the coast file it was 17 to 20 s.

**Test.** `TestSixNodesOfFourCoresCarryThreeCoasts`, marked.

## K-62

**How it shows.** Revisions and old pictures are late on an overloaded cluster.

**Test.** `TestAnOverloadedNodeGivesAnOldPictureWithin90Seconds`, marked.
