# S-24 A quarantine takes a site's labels out of the revisions of earlier seconds (open)

**How it shows.** For the nine seconds before a quarantine takes effect, revision 0 and the final list the site's labels, but the revisions in between that are cut after it do not.
`TestTheCoastAndItsRulesChangeUnderLoadAndNoPromiseIsBroken` left out 737 labels so, and passed, since it holds only the rows of safety. The checker sees it only if the site is released within those seconds.

**Cause.** A revision is drawn from the strands of the newest live step, and that step forgets all of a site's strands as soon as the site is ignored (`stitch` in `internal/tracking/stitch.go`).
The final memory is 10.5 s behind, and still has them.

**What was tried.** No fix yet.

**Test.** `TestAQuarantineTakesNoLabelFromTheSecondsBeforeIt`, which is marked.
