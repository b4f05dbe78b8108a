# W-41 Near a border, a lost vessel's note was listed under an id that nobody was shown

**Found by** the tester of the clients.

**How it showed.** A vessel 900 to 1,800 m from a border got a note, and was lost. The note then vanished from its card and from replays, in 11 cases of 11.

**Cause.** At that distance the neighbour follows the vessel under an id of its own, and moves its copy of the note there. When no sector showed the vessel, the desk listed the first sector's copy.

**Fix.** A note remembers whether it went to a neighbour's vessel, and the desk prefers a copy that did not.

**Cost.** A new field in the handover.

**Test.** `TestTheNoteOfAVesselThatIsLostNearABorderIsListedUnderItsShownID`. It failed first.
