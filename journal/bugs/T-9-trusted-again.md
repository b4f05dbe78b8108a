# T-9 A wrong site was trusted again at once

**How it showed.** A site that understated for 15 s in every 30 gave revision 0 an ANEES of 38. After an outage of a minute, a site that had been caught read 120. An upgrade forgot all that was learned.

**Cause.** The audit kept no memory of a fault, and forgave a silent site. Each new verdict took 11 s to reach revision 0. The handover held only ids.

**Fix.** [The slip](../slip.md) runs in the live memory too, and its floor fades slowly. Errors that are steady make no slip, so a site that the audit finds plainly overconfident also keeps a floor of its true variance,
which halves in a little over two minutes. Nothing fades while a site is silent. The checkpoint holds all this, so it outlasts a restart and a division.
A memory that starts from nothing, after an upgrade or a skip, starts with the old one's *lessons*: each site's inflation, floors and offsets, and whether it has hung.

**Cost.** The handover has a new field, `lessons`. An older program ignores it, and writes none, so the upgrade from bd2a8d3 still starts with no lessons.
A mended site's sharpest tracks count for less for some minutes.

**Test.** `TestAFaultThatComesAndGoesIsNotTrustedInBetween`, `TestAnOverconfidentSiteIsNotTrustedAfterAnOutage`, `TestASteadyFaultThatComesBackIsNotTrustedMeanwhile`,
`TestANewMemoryStartsWithTheLessonsOfTheOld` and `TestNewRulesDoNotTrustASiteThatWasFoundWrong`.
