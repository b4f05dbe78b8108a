# P-1003 Slowness alone left finals `unheard` for good

**Found by** a load test in which three nodes shared one core for 30 s.

**How it showed.** 20 of 20 sampled finals said `unheard`, and 18 `missed_ms`, though nothing had failed.

**Cause.** A neighbour's notice needs its own final, and was awaited for only 0.9 s.

**Fix.** A final waits for a neighbour that has sent that second's letters, until it is silent for 5 s, or for five minutes. That is longer than the neighbour can put off its finals while its pictures go on. Live pictures overtake meanwhile.

**What failed.** To wait also for a neighbour that is heard, but whose letters are late. With mail that came late and out of order, both sectors then showed one id, and `TestNoIDIsShownTwiceWhateverBecomesOfTheMail` failed. So a sector whose letters are late is still timed out.

**Tests.** `TestFinalsWaitForANeighbourThatIsOnlySlowAndAreTheSameForIt`, and two more in `sector/slow_neighbour_test.go`. On the same load, 0 of 20 said either in one run, and 4 of 20 in another.

**Still open.** In that run the replicas read their logs 1 to 2 s late, so their letters were probably late too. [To allow letters 2 s](../attempts/wait-for-late-letters.patch) fails the same test of ids. The cause of those doubles must go first.

**Cost.** A slow sector's neighbours have finals as late as its own, and no revisions in between meanwhile.
