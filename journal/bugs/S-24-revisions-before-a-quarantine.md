# S-24 A quarantine took its site out of the revisions of the seconds before it

**How it showed.** Revision 0 and the final of the nine seconds before a quarantine or a removal listed the site's labels, and the revisions in between did not. A vessel that only that site saw was missing from them.

**Cause.** Those revisions are drawn from the newest live step, which had forgotten the site.

**Fix.** The live memory branches at a barring. To the branch the site has only fallen silent, and the seconds before are drawn from it until they are final. The live picture still forgets the site at once.

**Cost.** For 9 s after a barring there is one more live step, if anybody reads those revisions or a checkpoint is taken, and one more memory in checkpoints. Sites that are barred from one second share a branch.

**Test.** `TestEveryRevisionListsASiteUntilTheSecondOfItsBarring`, `TestAQuarantineTakesNoLabelFromTheSecondsBeforeIt`, `TestASectorResumesToTheSameBytesAroundABarring`.
`TestNoRevisionAfterAReleaseListsAReportFromBeforeTheQuarantine` demanded the bug, since it went by when a revision was cut. It now goes by the revision's second, and holds the finals too.

**Attacked.** Word of a guest's barring can come after a later barring is in force. Its branch grew from the live memory, which had forgotten that other site, so the bug came back. It now grows from the branch that was drawing
its seconds (`TestLateWordOfAGuestsBarringTakesNoOtherSiteFromTheSecondsBefore`). Quarantines, releases and hurries at random broke no checkpoint, resumed or supplied (`TestCheckpointsServeAmongBarringsAndHurriesAtRandom`).
A barring in each of nine seconds makes nine branches, and so ten live steps a second until they end.
