# A-100, R-8 A read could end a node, and a handler's panic was not logged

**Found by** an independent test of limits and roles, and a reading of the code.

**How it showed.** Once an acknowledgement had a note's id, each node that looked the note up exited.

**Cause.** The desk took the note's vessel from the newest act with that id, on a goroutine that nothing guarded. `net/http` logged other panics only at the debug level.

**Fix.** The vessel comes from the note's own entry. `answer.Each` hands a part's panic to its request. `answer.Recovering` logs and counts it, and answers 500. A test of real nodes fails if one has logged such a panic. A value that cannot be written as JSON gets 500 too.

**Test.** `TestANoteIsReadThoughAnAcknowledgementHasItsId`, `TestAPanicFailsItsRequestAndIsTold` and `TestAValueThatIsNoJSONIsNoSuccess`.
