# W-262 A call after a cancellation that its sector had missed raised nothing

**Found by** a tester of the fixes to calls.

**How it showed.** On six nodes, each sector was down for a minute in turn. The western one heard a cancellation, and the eastern one the next MAYDAY. The only alert stayed acknowledged.

**Cause.** Mail is kept for 30 s, and a call stands for ten minutes. Each sector had half of the story for good.

**Fix.** A sector keeps each site's newest 256 calls while they stand, and each notice repeats 8 of them. The receiver treats one as a letter, and knows a repeat by its identity. The same run then had a new alert as soon as both sectors were up.
We did not judge it in the list instead: no sector would have had a new id to sound or to acknowledge.

**Cost.** Up to 8 calls a second in each other sector's log, for ten minutes after a call.

**Test.** `TestACallAfterACancellationThatOnlyAnotherSectorHeardIsNews`.
