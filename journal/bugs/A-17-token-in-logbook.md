# A-17 A token that was sent by mistake was written to the logs

**How it showed.** `DELETE /v1/credentials/TOKEN` left a working token in the logbook and the node's log. So did one in a query or a body.

**Cause.** The logbook kept those texts as they came.

**Fix.** Whatever looks like a token is replaced with its id, before the text is clipped.

**Cost.** None.

**Test.** `TestNoRequestPutsATokenInTheLogbook`, `TestATokenIsRedactedAlsoWhenItIsCutShortOrEscaped`.
