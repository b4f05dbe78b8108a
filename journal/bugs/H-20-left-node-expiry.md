# H-20 History never expired on a node that its sector had left

**How it showed.** With a retention of one minute, such a node still had a stretch that was eleven minutes old.

**Cause.** Age was measured from that disk's newest checkpoint, which no longer advanced.

**Fix.** Such a node has no vote, and follows that of the sector's replicas (see [H-2](H-2-clock-leap.md)). A stretch from before a division
goes only once both halves have let it go.

**Cost.** None.

**Test.** `TestHistoryExpiresOnANodeThatNoLongerHoldsItsSector`.

**Attacked.** The sector's replica was silent, or kept history longer, or the node that it had left did. Nothing was deleted in any of those.
