# W-100 A backlog silences a sinking ship

**Found by** an independent test of the alerts.

**How it showed.** A DSC call, a text and the DSC's repeat in one second left only ended alerts. Later repeats raised nothing.

**Cause.** Each call renewed the alert, and two of the step's alerts had one id.

**Fix.** [A caller's alert follows from the set of its calls](../sets-of-calls.md). A step reads all its calls before it raises, and gives no id twice.

**Test.** `TestEveryCallIsInOneOpenAlertHoweverItComes`.
