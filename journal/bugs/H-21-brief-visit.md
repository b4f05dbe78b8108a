# H-21 A trail over a long range could be empty, and did not say why

**How it showed.** A vessel was shown for ten minutes, seven hours ago. With a month of history and no `from_ms`, its trail had no points and no error.

**Cause.** Beyond six hours, a search read one stretch in every half hour.

**Fix.** Each hour that is over gets a roll: for each MMSI and id, the first and last stretch that has it. A search reads only between those, and when it
must stride, it never passes either. Where it strides through an hour that has no roll yet, the answer has `complete_from_ms`. The console asks for
one hour, which is always read whole.

**Cost.** A new file for each hour, of ten bytes for each MMSI and id, made in the background from the stretches' indexes. It was not timed on the full coast.

**Test.** `TestASearchThatStridesFindsABriefVisitOrSaysThatItMayNotHave`.

**Attacked.** Forty visits of 8 s lay around the ends of four hours, and were sought with strides from none to five hours. Each was found. With every roll damaged, each was found or the answer said that it might be missing.
