# H-73 A final of the rules in force came without its sources

**How it showed.** Simulated seed 61078, once in 17 runs. The picture said `stored`, and its tracks were right.

**Cause.** A request for a second's newest revision came just after an upgrade, and waited while history caught up. It then found that old rules had begun that second,
and took the newest stored picture. By then that was the new rules' final. We had first guessed a wait for mail, and a test of that passed.

**Fix.** Such a request looks again if the final has been cut meanwhile.

**Test.** `TestAFinalOfTheRulesInForceHasItsSourcesFromTheFirst`.
