# L-220 `apply-sites` skipped a site whose change was saved

**Found by** an independent test of the operator's tools.

**How it showed.** A radar was moved by mistake while its sector was down. The right file was then applied, with no word, and the radar ended 11 km off.

**Cause.** The command skips what matches the running coast, which lacks the changes that a sector has yet to copy.

**Fix.** It asks for `sites=settled`, which leaves out each site that differs from its last saved change.

**Test.** `TestASiteWhoseSavedChangeAwaitsItsSectorIsNotSettled`.

**Cost.** A node that is not upgraded refuses the new command's question.
