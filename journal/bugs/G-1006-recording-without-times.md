# A recording without times showed no vessel, raised its old calls, and ended well

**Found by** following the tutorial with real recordings.

**Cause.** The player refused a file with no timed position only if that had no call, and only after sending.

**Fix.** It refuses before it sends anything. A file of calls alone, with no position that lacks a time, is still played.

**Test.** `TestARecordingWithNoTimesIsRefusedBeforeItsCallsAreSent`. **Cost.** None.
