# P-11 A connection that was waiting when the links were found slow kept its short timeout

**Found by** a full run of the tests, in which `TestASlowLinkThatPausesKeepsItsConnections` failed.

**How it showed.** That test failed 10 times in 70 on busy cores: one of the log's connections was made anew in a pause of 3 s.

**Cause.** A read took its number of waits as it began. If the pause came just as the links were found slow, it gave up after 2 s, and not 10.

**Fix.** It asks again before each wait.

**Cost.** None.

**Test.** The same, unchanged. It then passed 100 times in 100 under that load.
