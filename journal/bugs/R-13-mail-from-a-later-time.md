# R-13 Mail from a later time blamed a restart

**Found by** a review of the code.

**Cause.** Any end was taken for one.

**Fix.** It is empty.

**Test.** `TestMailFromALaterTimeIsEmpty`.
