# A-17 A token that was sent by mistake was written to the logs

**How it showed.** `DELETE /v1/credentials/TOKEN` left a working token in the logbook and the node's log. So did one in a query or a body.

**Cause.** The logbook kept those texts as they came.

**Fix.** Whatever looks like a token is replaced with its id, before the text is clipped.

**Cost.** None.

**Test.** `TestNoRequestPutsATokenInTheLogbook`, `TestATokenIsRedactedAlsoWhenItIsCutShortOrEscaped`.

**Attacked.** A token was sent in fourteen places: paths, queries, bodies, headers and the method. None reached the logbook. One in a new credential's name or note was listed with the credentials,
and one sent as an `Idempotency-Key` was written to the node's log. Both are now replaced too, and the test has the first.
