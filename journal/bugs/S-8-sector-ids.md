# S-8 After two sectors divided at once, a node could not serve one of them

**How it showed.** A node that had noted two divisions in the other order answered 503 for a region.

**Cause.** Announcements of versions named a sector by its place in the sender's layout.

**Fix.** They name it by id. They still have the place, for the old program, and one without an id is read as before.

**Cost.** A new field in announcements.

**Test.** `TestANodeServesASectorWhoseReplicaNotedTheDivisionsInAnotherOrder`.

**Attacked.** We asked for every region, and for views and past seconds, at nodes that had noted the divisions in the other order, only one of them, or neither.
The first served the right region. The others gave 503 until they should learn of the division, and none gave another sector's picture.
