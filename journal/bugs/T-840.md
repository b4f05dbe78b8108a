# T-840 A sunk vessel is never lost if its slowing track is rounded to anything but four decimals

**Found by** an independent test of [T-780](T-780.md)'s first fix, through `fuse`. [T-555](T-555-new-mesh-seems-to-coast.md)'s fix brought it: f74c4fe4 and b695ca21 do not have it. It breaks PA8 and PF12.

**How it shows.** A ship sinks at 120 s. Two radars that scan each 3 s, with only sigmas, carry its track on and slow it by 0.5% a second.
They round its place as a TTM does, or to hundredths of a minute, or to 10 m. It is shown to the end, at 327 s, and raises no `lost`, on 8 seeds of 8 for each.

**Cause.** T-555's rule took a jolt of over 3 m for an echo, and knew no coarser rounding but four decimals.

**What failed.** We looked for one rule for any rounding. Each was run through `fuse` on four seeds of five roundings, and on the six meshes of T-555's test. Without T-555's rule, `lost` comes at 181 to 187 s.

| a jolt counts if it is | `lost`, with the three roundings above and four decimals | `lost`, with a TTM's rounding at 40 km | meshes that lose a vessel, of 6 |
| --- | --- | --- | --- |
| over a tenth of the report's sigma | never in 13 of 16 | never | 0 |
| over a quarter of it | 268 to 313 s | never in 3 of 4 | 4 |
| over the whole of it | 187 to 223 s | 253 to 286 s | 6 |
| over 32 m | 187 to 190 s | 274 to 295 s, and once never | 4 |
| over 150 m | 187 s | 181 to 187 s | 6 |
| within 26 degrees of the change of velocity | 199 to 298 s, and never in 4 of 16 | never | 2 |

A vague mesh's real corrections are no larger than a common format's rounding, so no limit on their size parts the two.

**Fix.** T-555's rule is undone, and `reckoning.go` is as at b695ca21. Through `fuse`, the last second shown and the second of `lost` are b695ca21's in all 20 runs.

**Cost.** T-555 is open again.

**Test.** `TestATrackThatSlowsAsItCoastsIsDroppedThoughItsPlacesAreRounded`. Its cases of hundredths of a minute and of 10 m fail with the rule.
