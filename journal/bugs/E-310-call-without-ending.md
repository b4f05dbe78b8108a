# E-310 After one line ending, a call without one waited for the next sentence

**Found by** an independent test of the fix of E-260, which caused it.

**How it showed.** Behind a serial server that greets with a line, a DSC call raised nothing in 60 s.

**Cause.** One line ending switched off the timer for good. By UDP, a sender that had once cut a sentence had such a call dropped.

**Fix.** Every whole sentence is ended after a bounded wait. How the one before it ended decides only what is known of its age. If an ending was due, it goes on after 2 s as a held-up message does: a call is passed on, and a position needs its own time. The case now takes 1.1 s.

**Not built.** Showing the open line to the distress watch alone. It would be heard again when it ended, perhaps hours later, as a new call.

**Test.** `TestNoCallWaitsForALineEnding` (83 of 100 seeds failed), `TestAnOldPositionNeverPassesForNewHoweverLongItsTimeIsStalled`.

**Cost.** A stall of over 2 s just after a checksum loses that one fix, which is counted. A call that is stalled there is timed by its arrival.
