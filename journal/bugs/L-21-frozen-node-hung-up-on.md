# L-21 A test's frozen node died of a hang-up

**How it showed.** `TestATrimDuringACatchUpIsNotDamage` failed once, with no record of how. In some 20 runs on busy cores it failed twice: "nothing has been copied yet", and n3 had said nothing since it was frozen.

**Cause.** n3 had died of SIGHUP. A process that is frozen gets that signal if the shell that began the tests in the background ends meanwhile. The test freezes n3 for as long as 200 writes take,
which on busy cores is a minute. Ending the shell at that moment made n3 die again. The log was not at fault. Whether the first failure was this one is not known.

**Fix.** The log's test nodes ignore SIGHUP. They still end with their test, when their input closes. The same trial then passed.

**Cost.** None.

**Test.** By hand, as above.
