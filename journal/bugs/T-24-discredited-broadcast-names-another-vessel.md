# T-24 Where every receiver was wrong, a broadcast named a distant vessel

**How it showed.** On `wrong-strait`, seed 8013, the final had 23 gross errors and an ANEES of 1.3. Another vessel's track bore a fast craft's MMSI, 940 m from that craft, with a sigma of 7 m.
Seed 7 of `loop-makes` had one such second.

**Cause.** One receiver's report of the craft lay 1.4 km out and on the old course, with a sigma of 230 m. A fix that vague fits any vessel, so association moved it to a dark one.
It had hardly any weight there, but any receiver's report named its group.

**Fix.**
- A fix that is already placed moves to a vessel that does not know its MMSI only if it is sharp, or fairly sharp and states that vessel's velocity. The same holds for a merge.
- No fix gives a new name to a vessel that radars see, if a newer fix with that MMSI lies on a vessel within sailing distance.
- A revision in between gives no weight to a report that lies over 500 m from its vessel. It used to set one aside only if it had drawn the track away.

**Cost.** A broadcast that has parted from its own echo rejoins it at its next sharp fix, and is shown apart until then.

**Tests.** `TestADiscreditedBroadcastNamesNoDistantVessel` and `TestAVagueFixNamesNoOtherVessel`.

**Attacked.** With a scripted clone of an MMSI, 150 m to 5 km from the first vessel, on the same course and the opposite one, through one receiver and through two. Both vessels were shown, and no named track was outside its ellipse.
A clone that keeps station 150 m off gives one named track, which is `disputed` and reaches both vessels, and no `mmsi_conflict`.
