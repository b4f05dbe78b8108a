# S-46 A trail could keep revision 0 for the seconds just before a division

**Found by** the tester of the promises, in run 106.

**How it showed.** A few points were over 10 m from where the finals had the vessel.

**Cause.** The old half showed revision 0 of those seconds, and the new half made their finals. A final replaced revision 0 only within one sector's answer.

**Fix.** It does so too when the answers are joined.

**Cost.** None.

**Test.** `TestAFinalFromOneSectorReplacesRevision0FromAnother`. It failed first.
