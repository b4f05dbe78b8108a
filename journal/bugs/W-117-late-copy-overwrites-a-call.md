# W-117 A late copy overwrites a newer call (also C-2 and C-4)

**Found by** an independent test of the alerts, and an independent test of the console.

**How it showed.** A backlog moved a man overboard 900 m back, and turned "sinking" into "adrift". A beacon erased a DSC call's words.

**Cause.** Only the last call to arrive was kept.

**Fix.** [A caller's alert follows from the set of its calls](../sets-of-calls.md). Repeats are merged by `heard_ms`.

**Test.** `TestEveryCallIsInOneOpenAlertHoweverItComes`.
