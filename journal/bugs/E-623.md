# E-623 One site's backlog turns cancelled calls into false emergencies (a limit)

**Found by** an independent test of the fixes for calls.

**How it shows.** An agent hears 150 ships call, repeat and cancel while its link is down for 20 s. Of 72 that last cancelled, 6 to 14 get a new alert that doubts the cancellation. Nothing is hidden.

**Cause,** by reading. A spool sends repeats last, and since [W-486](W-486.md) a call that arrives after a cancellation is raised.

**Why it stays.** No fix has been tried. It is the same input as a renewed call after that site's clock leaps back, and to hide that is worse.
In the agent, to hold a cancellation behind its repeats would let it pass a renewed call ([W-591](W-591.md)), and to send the repeats first would delay other ships' calls.

**Now a limit.** [A cancellation cancels nothing](../cancellations.md), and each message after it raises the alert anew.

**Test.** `TestOneSitesBacklogLeavesACallStandingWhateverItsDates`, `TestARepeatFromASitesBacklogRaisesTheCallAnewAfterItsOwnCancellation`.
