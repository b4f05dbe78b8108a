# H-223 Sectors whose rules began seconds apart said `missed_ms` for good

**Found by** an independent test of the operator's tools.

**How it showed.** After a stopped upgrade in which one sector's nodes started 6 s later, the other's finals said `unheard` for minutes, and `missed_ms` for ever.

**Cause.** The finals that fall due while a sector waits for its new rules are made by the kept program, which sends no notices. H-101's fix lets the new rules owe nothing to those, but went by the reader's own change, which here came first.

**Fix.** A watermark says where its sender's rules changed. The finals that went without those notices still say `unheard`. To send them would be better, but the released program keeps only the last four.

**Test.** `TestAnUpgradeMissesOnlyTheMailOfItsStopThoughOneSectorStartsLater`. Since [W-825](W-825-an-upgrade-at-once-loses-a-letter.md), only notices are excused.

**Cost.** None.
