# Four smaller faults of the webhook

**Found by** scripted trials of the real feed against mock pagers.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| E-1011 | a slow disk held a MAYDAY for 38 s | the record was written under the lock | it is only encoded under it | `TestADiskThatHangsHoldsUpNoAlert` |
| E-1012 | a box left out a MAYDAY with no position, whose MMSI was on a far track | the track made it `located` | `Situation.IsUnplaced` goes by what the calls gave | `TestABoxHidesNoCallWhoseOnlyPlaceIsANamesakes` |
| E-1015 | an undone acknowledgement was never told | nothing was taken back, for fear of an older list | whole lists that lack it for 2 s bring the event `unacknowledged` | `TestAPagerIsToldInWordsThatAnAcknowledgementWasUndone` |
| E-1103 | chat rooms answered 400 for ever | the body had no `text` or `content` | it has both, with mentions disarmed | the same |

**Cost.** A fourth event. The `Idempotency-Key` of `acknowledged` has the act's id, so an earlier feed's copy of that event has another key.
