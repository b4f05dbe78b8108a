# W-891 A caller has two open alerts for a moment (a limit)

**Found by** an independent check of clients' records under faults, at 0788bd47. b695ca21 broke the same row.

**How it shows.** Five lists, in 4 storms of 10, had a caller's new alert and its old one both open. None lacked an alert. The next list, 1.5 s later, had one open. Four were calls renewed after a cancellation. The fifth had new words, as a partition healed.

**Cause.** Each sector ends its own copy of the old alert when it gets the new call. A list that is made between two sectors' steps has one's new alert, and the other's old one.

**No fix was tried.**

**Now a limit.** Each sector lists the call that it has, and neither is hidden.

**Test.** `TestBothOfACallersCallsAreOpenWhileEachSectorHasOnlyOne`.
