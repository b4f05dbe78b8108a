# Two coasts kept up a call for ever, or did not pass it on

**Found by** scripted trials of the fix of E-1006, on two real clusters that exchange IVEF. That fix caused the first, and left the second.

**How it showed.**
- E-2301: both coasts had a ship from satellites, or heard her seldom. One MAYDAY came back as a second emergency, which replaced the first, and never ended.
- E-2306: only the neighbour tracked a ship, and only our radio heard her MAYDAY. The neighbour raised nothing.

**Cause.** A track in distress with an old position crosses as one of a scan's calls. Such a call flags the caller's track for ten minutes, and the flag went back as that coast's own call.
A track whose only source is the neighbour was never sent, whatever its flags.

**Fix.** The agent gives a call from another of our coasts the text `api.PassedOn`, and such a call flags no track. A track that only the neighbour holds is sent while we have a call from it, marked `only-call`, so that its position is no evidence.
A new field or kind of call was not chosen: it would change the log, the mail and the snapshots, and a node of 0.9.0 would take the kind for a text.

**Test.** `TestAMaydayCrossesOnceWhoeverHoldsItsShip`.

**Cost.** In those cases the receiver has the alert on its track, but not the flag, and does not pass the call to a third coast.
