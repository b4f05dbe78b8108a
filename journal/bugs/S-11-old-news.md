# S-11 A node that woke from a pause gave an old picture as the latest

**How it showed.** After a pause of 4 s, a node served a `latest` that was 4 s older than another node had served.

**Cause.** Announcements and statuses were dated by their arrival, so those that had waited in a socket seemed fresh.

**Fix.** Both have the agreed time at which they were sent, and are dated by that. A newest version that is over 2 s old is served as the
latest only while most replicas are heard, which covers a woken replica that works off its own backlog. A hurry is judged by how far behind
each replica was when it spoke, so one node behind a slow link cannot start one.

**Cost.** New fields in announcements and statuses. A node whose bus is over a second late sends the readers of `latest` and of streams to another.

**Test.** `TestANodeThatHearsOldNewsGivesNoOldPictureAsTheLatest`, `TestAStatusIsAsOldAsItsSending`.

**Attacked.** Reading found no way to an old `latest`, but the fix had cost more than it needed to: a node that heard its peers over a second late would
ask none of them even for a version that the reader had named, and gave 503 where the old program gave the picture. A replica answers only for a version that it has reached,
so any that is heard is now asked. `TestANodeThatHearsOldNewsStillGivesAVersionThatIsNamed` holds that.
