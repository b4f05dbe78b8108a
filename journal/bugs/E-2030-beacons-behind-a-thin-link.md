# Over a thin IVEF link the same vessels were missing for good, beacons too

**Found by** a scripted trial of two real coasts, with 4,000 remote vessels on a link of 2 Mbit/s. 5 of 20 beacons were raised next door.

**Cause.** Each second was sent in order of id, and a reader that took over 4 s was dropped. It came back to the same beginning.

**Fix.** A scene has the calls for help first, then the live tracks, and then the remote ones, in every format.

**Test.** `TestCallsForHelpBeginEachSecondAndRemoteVesselsEndIt`.

**Still open.** A link that cannot carry the live tracks in 4 s loses the same ones each time, and its site is `ok`.
