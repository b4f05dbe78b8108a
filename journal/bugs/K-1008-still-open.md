# K-1008 A sector can stop until somebody acts (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A step that never ends, or runs out of memory, stops every replica, and `skip` cannot pass it. No input is known to do it.

**A fix to try.** Let a recovery read ahead for a `skip` act before it runs the step.

**Test.** None yet.
