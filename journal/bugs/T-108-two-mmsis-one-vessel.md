# T-108 On moorings, two MMSIs became one vessel

**Found by** an independent test of the fusion.

**How it showed.** Of 48 yachts 50 m apart, one was only a source of another's track.

**Cause.** A broadcast could be tied to an echo that had another. Random scenes showed a second cause: if its echoes moved to a neighbour just as its next fix was due, a yacht handed on its id and was hidden for up to 18 s.

**Fix.** No tie may leave a transponder without a track (`freeSenders`). One whose fix is only due keeps its id, and is shown.

**Test.** `TestEachMMSIOnTheMooringsHasATrack`.
