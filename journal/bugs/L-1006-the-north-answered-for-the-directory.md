# L-1006 A cut-off centre answered for the directory after the other had taken over

Found by a fault test of real nodes.

**How it showed.** In 2 + 1, the north answered 401 to a token that the south had issued, and `apply-sites` there exited with 0 and changed nothing.

**Cause.** A node took itself to be current once it had asked most of the directory's voters.

**Fix.** It must ask a set that could save a record (`State.IsSavedOn`). So must a write, and the question of revocations to a sector's replicas.

**Test.** `TestTheLargerCentreDoesNotAnswerForTheDirectoryAlone`.

**Cost.** While the south is down and nobody has taken over, the north answers 503 to unknown tokens and to administration, and a node that restarts there honours no token. It could save nothing then in any case.
