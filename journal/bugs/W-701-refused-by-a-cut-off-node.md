# W-701 A cut-off node refused a write that was saved

**Found by** an independent test of the core. 18c5b366 and f74c4fe4 have it too.

**How it showed.** Two nodes of five, which held most of one sector, were cut from the rest. The retry of a saved edit of a zone got 412 there, as did an edit of the current version.

**Cause.** Every operator's write was let in without the directory if that was silent, which only acknowledgements need. `If-Match` was then judged by the one stale sector that answered, before the commit could fail.

**Fix.** Every write but an acknowledgement first hears from most of the directory, or gets 503. A sector can still lack entries, as when it has just returned. So an `If-Match` that names an entry which no answering sector has gets 503 too.

**Tests.** `TestNodesThatAreCutFromTheDirectoryDoNotRefuseAWriteByWhatTheyLastKnew`, `TestAnEditOfAVersionThatNoAnsweringSectorHasIsToBeSentAgain`.

**Cost.** While the directory is down, a malformed write gets 503 in place of 400.
