# Random coasts

`coastpic score --scenario random --seeds N --terse` draws a whole coast from each seed. A coast *misses* if any revision has an ANEES over 1,
under 98.5% inside, or a gross error. It is counted as faulty if a fault was drawn, even one that no site could take.

| seeds | when | honest coasts that miss | faulty coasts that miss |
| --- | --- | --- | --- |
| 1 to 120 | before the later fixes of T-8 and T-17, which were traced on them | 9 of 40, at worst 2.2 | 26 of 80, at worst 1,752 |
| 64 of those from 1001 | with all of T-8, but before T-17 and the last changes to the slip; nothing was tuned on them | 6 of 25, at worst 7.6 | 16 of 39, at worst 76 |

The aim was 500 coasts, with no honest one missing. The machine was too busy for more, and the largest coasts are the ones that did not finish.

**Honest coasts.** All six of the second row have hulls, one to three radars, and no receiver. The worst are seeds 1022 (7.6, 69% inside) and 1028 (3.1, 75%),
which were not traced. In the like cases that were, one radar alone sees a ship of over 200 m, and its side or its ends lie further from its centre than
the assumed hull of 70 m allows ([T-8](bugs/T-8-long-ships-taken-for-points.md)). On seed 116, a hull of 80 m in place of 50 took the share inside only from 96.5 to 97.4%.

**Faulty coasts.**
- Many have an offset on a site that nothing overlaps, which cannot be detected: 1020 and 1055, and before them 31 and 90.
- An offset with under a dozen shared vessels is not removed ([T-17](bugs/T-17-misaligned-radar-on-a-quiet-coast.md)): 11, and probably 1002 (76, 41% inside) and 1027.
- A tracker that hangs inside a loop has its stale tracks passed on by sites that are not hung: 19, and probably 1041 (20, with 484 gross errors).
- An offset inside a loop, among hulls, reads up to 1.9: 1005 and 1029. On `loop-range+hulls` the radar was found only some seconds after the 20 that are excused.
