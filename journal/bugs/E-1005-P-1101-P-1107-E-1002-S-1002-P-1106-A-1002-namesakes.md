# E-1005, P-1101, P-1107, E-1002, S-1002, P-1106, A-1002 Namesakes hide each other, and take each other's ids and classes

**Found by** staged scenes on real nodes, each with a control on one sector or without its trigger.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| E-1005, P-1101 | a live namesake in another sector hid a remote vessel | sectors listed only MMSIs | they list live fixes, with place and id, and every sector deals them out by reach. The live track is flagged too |
| P-1107 | after a division two vessels had one id | only the sector's own tracks were searched for a used id | the same list |
| E-1002 | a namesake replaced a ship | a fix had to fit only one of a vessel's, and one that came out of order was forgotten | it must fit all. The last that came out of order is kept, unshown |
| S-1002 | the seventeenth namesake removed another | 16 seats | 120, which is what an id has room for. The guide states that limit |
| P-1106, A-1002 | a class passed to a stranger | a mark followed its MMSI to any unflagged track | not while another sector lists the MMSI, and not to a track that began where the holder could not have been. A remote namesake gets a class only by its ids |

**Tests.** `TestNamesakesAreAllShownAndFlaggedAndOnlyOneHasTheClass`, `TestANamesakeThatIsHeardOfAfterADivisionHasAnIDOfItsOwn`, `TestAFixMustFitAllOfAVessels`, `TestEachOfManyNamesakesKeepsItsOwnID`, `TestAClassDoesNotPassToANamesakeThatItsHolderCouldNotHaveBeen` and `TestOneSectorAndTwoShowTheSameVesselsWithTheSameIDsAndClasses`.

**Cost.** A class no longer follows a broadcast that leaps further than its ship could sail, if that starts a new track. One wrong late fix flags its live ship `mmsi_conflict` for as long as it is shown.
