# T-974 `small+hulls+dark` misses 1.4% of its vessels (open)

**How it shows.** `make trial` allows 0.5%. Seeds 8001 to 8005 miss 1.46, 1.00, 2.64, 1.69 and 0.43% in revision 0.

**Cause,** on seed 8003. The two longest cases, 210 of about 600 vessel-seconds, are moored boats of 10 to 12 m whose only track is one radar's. It lies 15 to 30 m from that radar's track of a neighbour, and is fused with that.
The track is flagged `ambiguous`. A ship's bow and stern give the same reports, and a tenth of the long ships there are already shown twice. The other cases are craft whose few tracks are taken for parts of a passing ship.

**Test.** `TestFewVesselsAreMissedAmongDarkHulls`, which is marked as expected to fail.
