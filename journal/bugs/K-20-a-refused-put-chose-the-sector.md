# K-20 A refused `PUT` of a site chose its sector

**Found by** the review of known issues.

**How it showed.** A `PUT` that got 409 for a used key fixed the new site's sector, wherever a later one placed it.

**Cause.** The directory dropped the record's act, and kept its facts.

**Fix.** A record whose key is known has no facts. A `PUT` that gets 503 is saved, and says so. The entry's other half went with the catalogue, which makes every index anew, and none for an hour with a loss.

**Test.** `TestARefusedPutOfASiteDoesNotChooseItsSector`.

**Cost.** None.
