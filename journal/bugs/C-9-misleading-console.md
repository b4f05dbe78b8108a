# C-9 to C-20 The console showed what it did not know, or another vessel's or second's fact

**Found by** an independent test of the console, in a browser. The tests are in `console/tests/misleading.spec.ts` and `picture.spec.ts`.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| C-9 | The ruler said "not closing" of vessels that would meet | a relative speed under half a knot counted as opening | only a range that does not shrink does |
| C-10 | After a merge and its undoing, a draft was saved on the other vessel | it went to the selected id | it goes to the id on which it was begun |
| C-11 | A replay's card and trail showed a later second | a negative age passed for fresh | the card says which second it is of, and the trail ends at the replayed one. It has no test |
| C-12 | Every sound site of a replay said "Corrected: no scan…" | the reason of an earlier judgement was kept | it is cleared, and the list says that history does not tell which sites were suspect |
| C-14 | A search kept a stale answer | it was asked once for each text | it is asked again every 3 s, on Enter if it found nothing, and on leaving a replay |
| C-15 | The ruler measured from an old pin, and did not say so | only two vessels were named | each end is named, by its vessel or its position |
| C-16 | A cancelled note was saved later, with no notice | a write that has been sent cannot be called back | a notice says so, and how to undo it. Disabling Cancel failed: an operator must be able to correct a slow save |
| C-17 | A site that nothing had checked showed errors of 0 | the card ignored `evidence` | it says "not checked" |
| C-18 | A link to a time that is not kept opened another | the replay moved to the nearest in silence | it says so |
| C-19 | A link's token was ignored in an open tab | only loading read it | such a link loads the page anew |
| C-20 | `56.22 30N` was read, and `5622.50N` was not | no check of fractions; no packed forms, decimal commas or typographic signs | those are read, and a fraction before the last part is refused. A test had demanded the refusal of `5045N 00113W`, and now demands that of `5045N 0113W` |
