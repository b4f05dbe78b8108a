# T-455 A boat that turns hard is doubled by its radar's AIS (open)

**Found by** an independent test of the fix of K-18, which caused it.

**How it shows.** At 7 m/s and 6° a second, with a message every 30 s and no receiver, the display's reckoned target is a second, `unconfirmed` track for 16 s.

**Cause.** Each second decides anew whether an echo accounts for the target, and after the turn it does not.

**Tried.** To let an echo of the same radar account for the target if their lines met in the last 30 s. In 30 turns through `fuse`, the doubled seconds fell from 348 to none.
But a boat that turns away from a companion gives the same reports, and all 30 such companions were hidden for about 19 s more. It was not kept. A short double is better than the missing ships of K-18, so that fix stays.

**Test.** `TestABoatThatTurnsHardIsNotDoubledByItsRadarsAIS` is marked as expected to fail.
