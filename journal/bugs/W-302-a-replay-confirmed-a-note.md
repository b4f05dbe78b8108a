# W-302: A replay showed a note as confirmed when it had not been

**Found by** an independent check of clients' records against the promises.

**How it showed.** A noted ship returned dark from a gap, so its note was `unconfirmed`. Once it broadcast again, a replay of the dark time no longer said so.

**Cause.** A note kept only the start of its present doubt.

**Fix.** It keeps its earlier doubts too. Beyond sixteen the oldest are joined, which errs towards doubt.

**Test.** `TestANoteThatIsConfirmedLaterWasStillUnconfirmedBefore`.

**Cost.** A new optional field in the stored book.
