# S-584 A new track at a border is "no vessel"

It is partly fixed.

**Found by** an independent tester.

**How it showed.** Vessels appeared 300 m from a border, and both sectors' sites reported them. 13 to 23 ids of the live pictures got 404 for up to 12 s, from `GET /v1/tracks/ID` and from writes.

**Cause.** Until both sectors know a new vessel's title, each shows it under an id of its own if it straddles the border. Only the one in whose waters it lies answers for its id.

**Fix.** If no sector answers for an id that one's picture has, the read gives that id, and a write gets 503.

**What is left.** Such an id can get 404 once it has left the picture: for 4 to 9 s in two of the test's four scenes, and for all the remaining 38 s in one.
A write that is sent again can then get that 404 too. Use the id that the picture has by then.

**What else was tried.** Letting `Memory.Identify` answer for whatever its sector shows also ended the 404s, on one scene. It was not kept: a note could then be confirmed on a track
that is about to give way, without its reports, and nothing has shown that such a note reaches the vessel.

**Tests.** `TestNoIDThatIsShownAtABorderIsUnknown`, and `TestNoIDThatWasLatelyShownAtABorderIsUnknown`, which is marked.

**Cost.** Nodes' answers have one more optional field.

**S-631,** from a test of that fix, is a further case that stays open: with `at_ms`, such an id gets 404 though that second's picture has it. `describeTrack` allows for it only in the present. No fix of that was tried.
