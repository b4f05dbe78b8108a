# P-220 Finals depended on the order in which a call's copies came

**Found by** an independent test of calls for help on real nodes.

**How it showed.** Two scans, timed 6 s apart, carried one call. In one order, 6 finals of 28 lacked the `distress` flag.

**Cause.** Only the first copy to arrive began the flag, from its own scan's time.

**Fix.** Every copy counts for the flag.

**Test.** `TestFinalsFlagACallerAlikeWhicheverScanComesFirst`.

**Cost.** A call that is sent again in a newer scan prolongs its flag, though not its alert.
