# W-118, L-113 A stale `If-Match` deleted a colleague's zone

**Found by** an independent test of the watch, and an independent test of the log.

**How it showed.** While no sector answered, the deletion was saved whatever its condition.

**Cause.** A zone can be removed then, since it may be what holds the watch up. The condition was dropped with the sectors' answers.

**Fix.** It is checked against the directory's last act on the zone, and the record is refused if another comes first. If the directory has none, or an undo has followed, the answer is 503 and nothing is saved. A deletion with no condition still goes ahead.

**Test.** `TestIfMatchGuardsAZoneWhileNoSectorAnswers`.
