# W-596 A far namesake with no position was taken for the only known caller

**Found by** an independent test of the fixes for calls.

**How it showed.** A beacon's alert was open. Another with its MMSI and no fix was heard by a site 82 km away. Nothing was raised, and its cancellation marked the first as cancelled. A safety text was lost in the same way. It is the rest of [W-570](W-570.md) and [W-571](W-571.md).

**Cause.** A message without a position fitted any caller or track with its MMSI, and lists folded its alert into any.

**Fix.** It fits only a caller that its site can hear or has heard, whichever of the two comes first (`alerts/earshot.go`). Lists and safety texts go by that reach too.
The two may be one caller after all. So the alert at the site says where the other is, and a cancellation makes each namesake's next call news, as in [W-594](W-594.md).

**What failed.**

- Measuring from the caller's track. Only one sector has that, so one sector and two listed different callers. It now goes by the messages alone.
- Sharing a cancellation only where one of the two had no position. Both can get one later, and 2 of 1,079 renewed calls were then hidden.

**Cost.** None was measured while sites hear no further than 50 km. If sites with a range of 40 km hear to 100, and over half of the calls have no position, 1,461 calls raised 166 needless emergencies and 40 cautions, where b695ca21 raised 27 and none.
With ships 64 km from a site, one sector and two list differently on 6 seeds of 100 of `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo`. In each, one list has one alert more ([W-830](W-830.md)).

**Tests.** `TestAFarNamesakeWithNoPositionRaisesItsOwnAlert`, and those of `far_namesakes_test.go`.
