# T-455 A boat that turns hard is doubled by its radar's AIS (open)

**Found by** an independent test of the fix of K-18, which caused it.

**How it shows.** At 7 m/s and 6° a second, with a message every 30 s and no receiver, the display's reckoned target is a second, `unconfirmed` track for 16 s.

**Cause.** Each second decides anew whether an echo accounts for the target, and after the turn it does not.

**To try.** Remember the pairing until the next message is due. That would also hide, for as long, a companion that parts from the boat. It was not tried, for lack of time. A short double is better than the missing ships of K-18, so that fix stays.

**Test.** `TestABoatThatTurnsHardIsNotDoubledByItsRadarsAIS` is marked as expected to fail.
