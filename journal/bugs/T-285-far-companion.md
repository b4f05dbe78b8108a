# T-285 A yacht that radars miss is hidden with a dark ship that keeps pace far off

**Found by** the work on [T-284](T-284-yacht-and-dark-companion.md). It is the same, from 500 m to 2.5 km.

**Tried.** To hide no such broadcast at any distance. On seeds 11 to 13, doubles rose from 0.78 to 1.25% in `wrong-identity`, whose limit is 1, and from 4.2 to 5.0% in `hull-spoofers`.
Seed 321 of `wrong-all` got a gross error, also when the doubt was kept and only the hiding dropped. So it was not kept.

**Fix for small craft.** A broadcast that states a length under 20 m, and has neither leapt nor lain on the echo, is shown at any distance. Radars often miss such a boat, so their silence is weak proof of a lie.

**Cost.** A small craft that does lie is shown twice. Over seeds 11 to 13 and 321, doubles rose from 0.78 to 0.91% in `wrong-identity`, from 4.6 to 4.7% in `hull-spoofers`, and from 0.98 to 1.09% in `wrong-all`, whose limit is 1.
Gross errors and missed vessels did not rise. A hidden vessel is worse than a double.

**Why it was kept.** That 1.09% is a mean, whereas a row of the trial is its worst seed. By that, f74c4fe4 already misses the limit. These are the worst doubles, in percent:

| scenario | seeds from 8001 | f74c4fe4 | with the fix |
| --- | --- | --- | --- |
| `wrong-all` | 4 | 1.22 | 1.30 |
| `wrong-identity` | 4 | 1.06 | 1.13 |
| `wrong-all+dark` | 4 | 0.13 | 0.13 |
| `patchy-spoofers`, `patchy-jumps`, `patchy-drifts` | 5 | 0.55 | 0.56 |

In each of these, both builds miss the same limits. With only this fix undone, `wrong-all` still has 1.09 to 1.17% on seeds 11, 12 and 321. So to undo it would hide yachts again, and meet no limit.

**What that left.** A longer vessel, or one that states no length. A lie gives the same reports, and a test asked the opposite of those.

**Tests.** `TestAYachtThatRadarsMissIsShownThoughADarkShipKeepsPaceFarOff`.

**Fixed by [showing what a site is sure of](../never-hidden.md).** Both are shown at any distance, `disputed`. `TestAShipThatRadarsMissIsShownThoughADarkShipKeepsPaceFarOff` holds that.
