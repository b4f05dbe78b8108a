# K-52, K-53, K-71 Tests that failed now and then

**Found by** runs of CI.

**How it showed.** K-53: a console's test failed from 20:00 to midnight. K-52: the keyboard's test failed once. K-71: the tests of power cuts got input/output errors.

**Cause.** K-53: "Zone entry 2" also matched a row's time. K-52: the test pressed keys before the page had heard that its address had changed. K-71: a mount namespace that another process made kept the dead file system alive.

**Fix.** K-53 matches exactly. K-52 delays that event on purpose, and waits until the page has gone there. For K-71, test programs that mount run in a mount namespace of their own.

**Test.** The same tests, with their limits unchanged.
