# W-412 A far sector's copy of a note was listed once its vessel had gone

**Found by** an independent test of the core. In the second sector a note had moved to another id, and was unconfirmed. Once the vessel had gone, `/v1/notes` and its replays had it on the old id, confirmed.

**Cause.** If no sector showed the vessel, the first sector's copy was taken.

**Fix.** The copy that had changed last by the time asked for is taken. It costs a map in each sector's answer.

**Test.** `TestANoteStaysWhereItsOwnSectorPutItOnceItsVesselHasGone`.
