# A-548 `credential issue` could leave a second credential

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** Against stand-ins for nodes, of which one logged the credential and then answered 503, the command issued another elsewhere and succeeded. Nobody had the first one's token.

**Cause.** The command repeated every request at the next node.

**Fix.** It first finds a node that can reach the directory, and asks only that. If the answer is lost it fails, and says to look in `credential list`.
An `Idempotency-Key` cannot serve: no node keeps a token, so none could give the first answer again.

**Test.** `TestACredentialWhoseAnswerIsLostIsNotIssuedAgainElsewhere`.

**Cost.** One more request. If the node fails between the two, the command must be run again.
