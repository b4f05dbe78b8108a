# A table's row that asked for help, and had no position, raised nothing

**Found by** a review of the fix of E-1017, and shown on the real agent.

**How it showed.** Rows of a ship aground or an active beacon, whose position was empty, unreadable or "not available", raised no alert. The same message as NMEA did.

**Cause.** Only a fix could become a call, and such a row gave none.

**Fix.** It gives a fix that only calls, with no position and the row's time. A row with a wrong position is still counted and logged as bad.

**Test.** `TestARowThatAsksForHelpNeedsNoPosition`.

**Cost.** The alert is marked at the site, as any call without a position is, even if the site is a provider's feed of the whole world.
