# K-39 Long dark ships are doubled more often than they were (open)

**Found by** a review of the recorded results.

**How it showed.** `small+hulls+dark` once doubled 4.2% of them.

**Cause.** In the cases that we read, both ends have several feeds. Pieces are tied to a hull only once broadcasts have proved hulls, and a dark coast has none.

**Tried,** on seeds 41 to 43. To tie them once hulls are only likely took doubles from 12.1 to 7.5%, but missed vessels from 1.06 to 1.11%, so it was not kept. To list ends as parts in moving crowds too gave 11.4%.

**What is left.** On seeds 7001 to 7003, 18c5b366 doubles 12.8%. The first form of [T-125](T-125-passing-boat-is-a-part.md)'s fix had 13.6%, and the narrower one 13.1 to 13.3%.

[T-286's fix](T-286-close-pass.md) adds to it: on seeds 21 to 24, from 14.2 to 14.4%, and in `few+hulls+dark` from 6.9 to 9.0%. A ship's two ends and two boats give much the same reports, and a missing boat is worse.

**Test.** `TestFewLongDarkShipsAreDoubled` is marked as expected to fail.
