# H-3 A data race in one test failed `make test` now and then

**How it showed.** One full run in several failed 32 tests of the archive with "race detected".

**Cause.** `TestTheScrubAdvancesWhileEveryStepIsLate` started two goroutines and never waited for them. One read the replica's
archive while the cleanup set it to nil, and the race detector then failed every test that ran beside it.

**Fix.** The test waits for both before the world is taken down. The service did not change.

**Test.** That test, 24 times, eight at once on four cores, under the race detector: 21 failures before, and none after.

**Attacked.** Twelve runs with the race detector, four at a time on two busy cores, all passed.
