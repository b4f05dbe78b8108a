# T-90 Finals lacked a track for a while (C34)

**How it showed.** The checker counted 40, 184 and 237 such seconds in [runs 117, 128 and 135](../promise-runs.md). All three had outages, so we suspected the cluster.

**Cause.** It is the tracker. One sector, with no network and no fault, gives 56 on run 117's coast and seed, and 17 with an outage of 20 s. We held each gap against the truth:

| coast, and seeds | track-seconds | the track was clutter | another track had its vessel | a true vessel was not shown |
| --- | --- | --- | --- | --- |
| `small+real+incidents`, 6001 to 6008 | 228,852 | 216 | 58 | 36 |
| `harbour`, 6003 to 6008 | 259,024 | 434 | 112 | 1 |
| `bay+mixed`, 6003 to 6008 | 322,473 | 0 | 8 | 0 |
| the first again, after the fix | 228,712 | 216 | 59 | 51 |
| `coast`, 6003, with an outage of 6 s, after the fix | 528,449 | 0 | 11 | 76 |

A true vessel was lost in two ways.

1. **A guest was hidden with its host.** A ship's echoes made two groups. The one with more feeds became a piece of the other, which was then judged to be its leftover. A vessel that five sites reported vanished for 2 to 4 s.
2. **Its `existence` fell below 0.45,** so it was judged to be clutter. These are dark craft, most with one feed, that other radars should see and do not. On `coast` they were six slow boats, in the run's first 30 s.

**Fix.** A host is shown if any of its guests would be. Both cases of the first kind are gone. Other seeds then took other courses, and in one a doubtful part was hidden for 20 s, so the count rose.
On four seeds each of the first two coasts, of 262,538 vessel-seconds, finals miss 21 fewer, double 33 more, and have 20 more false tracks.

**The second kind** was first left, as the price of hiding clutter. To bridge every gap of the first three rows would show 828 wrong tracks for 37 right ones.
Run 135 had sectors down, and was not repeated.

It is now mended: [a shown track stays](../existence.md#a-shown-track-stays) while its own site believes in it.

**The full coast's 83 and 124 gaps** (runs 171 and 180). We fused run 180's coast and seed for 60 s with no cluster and no outage. Of 563 track-seconds in which a shown track was hidden though its site stated over 0.9,
295 were clutter, 103 a second track of a shown vessel, and 165 a true craft. The eleven craft that were gone for over 2 s all went within the first 7 s, as the other radars' fields of view were learned.

**A third kind** was found with real agents. A radar that rounds speed and course gives a steady ship one velocity, and its ellipse grows with the range. That passed for a track carried on without echoes,
and the ship was hidden within 80 s, though four sites reported it. Such slow growth no longer counts (`onlyRecedes`). We did not trust `seen_ms` instead, since a relay can stamp it anew.

**Tests.** `TestAGroupThatIsBelievedInIsNeverHiddenWithItsHost`, and those of `tracking/vanishing_test.go`.
