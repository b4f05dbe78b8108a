# S-584 A new track at a border is "no vessel"

**Found by** an independent tester.

**How it showed.** Vessels appeared 300 m from a border, and both sectors' sites reported them. 13 to 23 ids of the live pictures got 404 for up to 12 s, from `GET /v1/tracks/ID` and from writes.

**Cause.** Until both sectors know a new vessel's title, each shows it under an id of its own if it straddles the border. Only the one in whose waters it lies answers for its id.

**Fix.** If no sector answers for an id that one's picture has, the read gives that id, and a write gets 503.

**Second fix.** Such an id still got 404 once it had left the picture, for 4 to 38 s, and with `at_ms` though that second's picture had it (S-631). The watch keeps each vessel's shown ids for a minute.
If no sector knows an id, and it is one of those, a read or a write is now about that vessel's present id. Until the sectors have agreed on one, the first fix applies, also with `at_ms`.

**What else was tried.** Letting `Memory.Identify` answer for whatever its sector shows also ended the 404s, on one scene. It was not kept: a note could then be confirmed on a track
that is about to give way, without its reports, and nothing has shown that such a note reaches the vessel.

Following the shown ids alone left 4 to 11 s of 404s in three scenes of four: the sector had stopped showing the vessel, and still had it under that id.

On real nodes, with 8 vessels that appeared at a border, 128 of 528 reads got 404, and 7 of 15 with `at_ms`. Now none does.

**The limit.** A write gets 503 until the sectors agree, which takes about 12 s. An id that no final had is forgotten a minute after it was last shown.

**Tests.** `TestNoIDThatIsShownAtABorderIsUnknown`, `TestNoIDThatWasLatelyShownAtABorderIsUnknown`, `TestAnIDThatWasShownAtABorderIsKnownAtThatTime`, `TestANoteOnAnIDThatWasLatelyShownAtABorderReachesItsVessel`.

**Cost.** Nodes' answers have two more optional fields. A request on such an id asks the sectors twice.
