# W-12 A write was confirmed and not saved, or saved and refused

**How it showed.** Two programs both used the `Idempotency-Key` "1". The second's note, and an administrator's quarantine, were answered 200 and not saved.
A true retry of a zone's removal got 404, and one of a merge 400.

**Cause.** The key was the act's id, and any act with a known id was taken for a repeat. And the desk checked the present state before the key.

**Fix.** An act and its receipt keep a digest of the request and its caller. The desk looks the key up first. With the same digest it saves the earlier act again wherever that is lacking,
and gives the same answer. With another it answers 409. The sector makes the same check, for administrators' acts and for two requests at once.

**Cost.** Acts and receipts have the new field `request`. Programs that shared keys now get 409. An operator's act that the first version logged is recognised by its content,
and an administrator's retry of one gets 409.

**Tests.** `TestAWriteThatIsConfirmedIsSavedWhateverItsKey`, `TestARetryOfAnActThatWasSavedSaysSo` and `TestARetryGetsTheFirstAnswerAndAnotherRequestWithItsKeyIsRefused`.

**Attacked.** A removal was retried after its zone had been drawn again, a note after it had been undone, and a write that had reached one sector of two. The first two were also retried after 4,200 other acts.
No retry acted twice, and another request with the key of a half-made write got 409.
