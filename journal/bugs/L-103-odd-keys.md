# L-103, R-5, W-115 With an odd `Idempotency-Key`, a write's answer was false

**Found by** an independent test of the log, a reading of the code, and an independent test of the watch.

**How it showed.** A key of 257 bytes got 200 and saved nothing. A Latin-1 key got 412 and was saved. A key with a comma or quotes made `If-Match` fail for ever.

**Cause.** Only the sector checked the id, after the directory had the act, and the desk did not read its verdict. JSON replaces bytes that are not UTF-8. `If-Match` was split at commas.

**Fix.** `desk.CheckNames` judges the key and the path of every write before anything is saved, and a refusal by the sectors is answered 400. `If-Match` is searched for the version, and not split. We did not refuse commas, since such keys work today. The cost: `none`, `coast`, `*` and keys that hold a token get 400.

**Test.** `TestAnyKeyIsRefusedOrElseSavedAndServesAsAVersion`, on random keys, and `TestAnActThatTheSectorsRefuseIsNotConfirmed`.
