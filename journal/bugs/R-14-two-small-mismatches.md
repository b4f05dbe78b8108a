# R-14 A node restarted as another program, and a provider's outage read as a refusal

**Found by** a review of the code.

**How it showed.** By reading: a node that restarts itself would run a program that was only put in place for later. A sign-in got 401 while the provider answered 502.

**Cause.** `os.Executable` gives a path. The OAuth library has one error for every status.

**Fix.** The node runs the kernel's link if its path holds another file. A provider's 5xx or 429 is an outage.

**Test.** `TestANodeStartsAgainAsItselfThoughANewProgramIsInPlace`, and `TestAProviderThatIsDownOrBusyHasRefusedNobody`.

**Cost.** None.
