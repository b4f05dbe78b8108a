# W-34 The real recordings raise more alerts than their allowance (open)

**How it shows.** `coastpic drill --recording` counts 10 alerts in the Solent, where 8.5 are allowed, and 3 off Australia, where 2.1 are. All are collision alerts.

**Cause.** Since [W-2](W-2-mild-alert-hides-grave.md), a caution that becomes a collision course is raised again as a warning. Two of the Solent's alerts and one of Australia's are warnings about a pair that had had a caution.
Without them both recordings are within their allowance.

**Why it stays.** To drop those warnings would bring W-2 back, which is worse, and to count a pair once would weaken the measure. Fewer cautions would cost close passes, which already miss their limit among hulls.

**Test.** `TestTheRealRecordingsStayWithinTheirAllowance`, which is marked as expected to fail. It needs `COASTPIC_RECORDINGS`.
