# R-2 A proxy's empty 200 deleted a call for help

**Found by** a review of the code.

**How it showed.** With a proxy among its URLs, the agent deleted a DSC call that no node had seen.

**Cause.** The client only counted verdicts against reports, and a scan of calls has none.

**Fix.** An answer must state its `counts`. Every release of the node does so even when all are zero, so no new mark was needed and the order of upgrading does not matter.

**Test.** `TestOnlyANodesOwnAnswerAcknowledgesACall`.

**Cost.** A JSON answer is parsed twice.
