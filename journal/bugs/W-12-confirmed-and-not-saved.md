# W-12 A write was confirmed and not saved, or saved and refused

**How it showed.** Two programs both used the `Idempotency-Key` "1". The second's note, and an administrator's quarantine, were answered 200 and not saved.
A true retry of a zone's removal got 404, and one of a merge 400.

**Cause.** The key was the act's id, and any act with a known id was taken for a repeat. And the desk checked the present state before the key.

**Fix.** An act and its receipt keep a digest of the request and its caller. The desk looks the key up first. With the same digest it saves the earlier act again wherever that is lacking,
and gives the same answer. With another it answers 409. The sector makes the same check, for administrators' acts and for two requests at once.

**Cost.** Acts and receipts have the new field `request`. Programs that shared keys now get 409. An operator's act that the first version logged is recognised by its content,
and an administrator's retry of one gets 409.

**Tests.** `TestAWriteThatIsConfirmedIsSavedWhateverItsKey`, `TestARetryOfAnActThatWasSavedSaysSo` and `TestARetryGetsTheFirstAnswerAndAnotherRequestWithItsKeyIsRefused`.
