# A-70 A good token was refused just after an `admit`

**How it showed.** In `TestDrawnFaultsLoseNothingOfTheDirectory`, seeds 71005 and 71010: 401 for a token that had been issued.

**Cause.** Every replica of the directory had lost its disk, and a node without a replica had the last copy. The others became ready once that node had answered, which was before it had logged its copy.

**Fix.** A node's answer says whether the log has all that it knows. After an `admit` the others wait for that, within the same 2 s, and answer 503 meanwhile.

**Test.** `TestNoTokenIsRefusedWhileItsLastCopyIsLoggedAgain`.
