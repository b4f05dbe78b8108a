# T-2200 The audit learns more slowly while vessels rest (open)

**Found by** the comparison with `--restless` that was written for [T-1008](T-1008-T-1009-rest-hid-copies-and-slips.md).

**How it shows.** On eight coasts whose tracks are copied or slip, with rest:
- a vessel with one witness has a bound that is 14 to 18% wider;
- on one, `disputed` and `ambiguous` stand for 56 and 30% of the time, for 44 and 18%;
- on one, `unchecked` comes 4 s later. No more vessels lie outside their bounds.

**Cause** (read). The audit compares calm sites only at the reviews, each 16 s, and without rest each fourth second.

**Not tried.** Reviews each fourth second, which would take most of what rest saves.

**Test.** `TestRestChangesNothingThatTheAuditSays`, marked.
