# W-20 Lists of past alerts were wrong, and claimed to be complete

**How it showed.** An old range gave alerts as open that had ended. After a division, 2,898 were listed twice.

**Cause.** No book later than ten minutes after the range was read. Both halves of a divided sector read the old sector's books.

**Fix.** For an alert that was open or unacknowledged in an old book and is missing from the newest, the desk halves the time between them until it finds the book that tells (`desk/outcome.go`).
If history cannot say, the list is marked incomplete. Sectors' lists are joined by id and place.

**Cost.** Such a range reads up to about twenty more checkpoints.

**Test.** `TestAnOldRangeOfAlertsSaysWhichHaveEnded`, `TestADivisionListsNoAlertTwice`, `TestEveryAlertIsListedWhenSomeLastLong`, `TestAnOldAlertKeepsAnAcknowledgementThatCameLateAndWasDroppedSince`.

**Attacked.** Four seeded floods of 36,000 to 61,000 alerts had long alerts, acknowledgements, skips and a division, and two had outages too. Ten ranges of each were held against what the steps had raised. None lacked an alert, listed one twice, or had a wrong end or acknowledgement.
