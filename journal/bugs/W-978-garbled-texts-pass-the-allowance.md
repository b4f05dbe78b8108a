# W-978 The Australian recording raises 5 alerts, where 2.1 are allowed (open)

**How it shows.** `coastpic drill --recording australian-ais --list`. 4f62cb78 raises the same five.

**Cause.** Three are `distress` alerts for safety texts that are garbled, such as "0BP". The other two are the collision alerts of [W-34](W-34-recordings-over-their-allowance.md).

**Why it stays.** A text with no known word may be a call for help in another language, and a guess may not silence an alert.

**Test.** `TestTheAustralianRecordingStaysWithinItsAllowance` is marked, and needs `COASTPIC_RECORDINGS`.
