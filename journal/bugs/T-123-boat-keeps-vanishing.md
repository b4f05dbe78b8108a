# T-123 A boat that one radar held kept vanishing

**Found by** an independent test of scenes.

**How it showed.** It crossed among vessels that three radars saw, and had no track in up to half the finals.

**Cause.** The others' silence made it a leftover of its neighbours, whatever its age.

**Fix.** Once a group has stood by itself for 50 s, that chance is at most 0.3.

**What failed.** A chance of 0 gave a vague second track an `existence` of 0.999, and failed `TestAVagueGroupBesideABetterOneIsLeftOverUnlessAllSeeIt`.

**Test.** `TestBoatsThatOneRadarHoldsStayAsTheyPassOthers`.

**What is left** is listed as [K-12](K-12-finals-drop-a-vessel.md). On one fresh scene of ten, the boats lack a track in just over 10% of their finals; with 18c5b366 it is 40%.
Most of that is one boat. Its echo joined a passing vessel's group, and was then in no track for about 50 s.
