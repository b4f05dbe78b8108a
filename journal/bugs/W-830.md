# W-830 A caller whose radio carries far can have one alert more on two sectors than on one, or one fewer (a limit)

**Found by** a developer, with 100 seeds of `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo`. The fix of [W-596](W-596.md) brought it.

**How it shows.** A site hears a ship 64 km off, beyond its reach, and the call has no position. Other calls of that ship have one. On 6 seeds of 100 the two lists differ, each by one needless alert. b695ca21 differs on none.

**Cause.** The ship is taken for two callers. Only the sector with its track puts the far one on that track. So sectors give later messages to different callers, and lists end different copies.

**What failed.** Each was run on the same 100 seeds.

| attempt | seeds that differ | |
| --- | --- | --- |
| A later alert ends a `distant` one only if they share a call | 7 | it mends 3, and breaks 4 |
| A later alert ends every copy of a call, if it lies with any of them | 2 | it also ends a true far namesake's alert that has the same words, which W-596 was fixed to keep open |
| Every sector chooses among parted callers by the messages alone, and the far one leaves the track | 2 | one of them is new. It changes where every namesake's message goes, for a part of a fix |
| The same, and a caller keeps its place once its located messages have gone, or if it has only a status | 9 | see [W-804](W-804.md) |

**Why it stays.** To undo W-596's fix would hide a far namesake's call, which is worse. A full fix needs each sector to know the same of where a caller has been, by status too.

**Now a limit.** Two sectors may list more alerts than one. In these stories they list all that one does.

**Test.** `TestTwoSectorsHideNoneOfTheCallsThatCarryOutOfEarshot`.
