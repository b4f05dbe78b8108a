# E-2 A scan whose reports were all invalid was logged as an empty sea

**How it showed.** Two radars began to swap latitude and longitude. Every report was `invalid`, both sites stayed `ok`, and no `blind`
alert was raised.

**Cause.** The invalid reports were taken out, and what was left was logged as an empty scan, live and in `fuse`.

**Fix.** `sector.Screen`, which both use, leaves nothing to log of such a scan. The watch hears a site only by an accepted report or a
timely scan that was sent empty, so conflicts and reports beyond a site's limits do not count either.

**Cost.** A site that sees only vessels outside the coast's bounds is `silent` meanwhile.

**Test.** `TestASiteWhoseEveryReportIsInvalidLeavesBlindWater`, `TestSitesWhoseEveryReportIsInvalidLeaveBlindWaterInARecording` and
`TestASiteIsHeardOnlyByAScanThatCounts`.

**Attacked.** In `fuse`, a scan whose `tracks` is missing, misspelt or no list is refused, and one whose only report is `null`, `{}` or `[]` is `invalid`. Only an empty list, or `null` in its place, is an empty scan.
