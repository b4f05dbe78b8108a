# T-123 A boat that one radar held kept vanishing

**Found by** an independent test of scenes.

**How it showed.** It crossed among vessels that three radars saw, and had no track in up to half the finals.

**Cause.** The others' silence made it a leftover of its neighbours, whatever its age.

**Fix.** Once a group has stood by itself for 50 s, that chance is at most 0.3.

**What failed.** A chance of 0 gave a vague second track an `existence` of 0.999, and failed `TestAVagueGroupBesideABetterOneIsLeftOverUnlessAllSeeIt`.

**Test.** `TestBoatsThatOneRadarHoldsStayAsTheyPassOthers`.
