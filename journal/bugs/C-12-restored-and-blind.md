# C-12 A revised replay said "Blind" over vessels that were measured

**Found by** an independent test of the console. [C-9's page](C-9-misleading-console.md) has its first part.

**How it showed.** As finally revised, the last 10 s of an outage said "Nothing on the chart was being measured", though late reports had restored the vessels.

**Cause.** The notice went only by the sites' states, which are those of the time, before the late reports came.

**Fix.** If the revised picture has a vessel that was measured within 10 s, the notice says that it has the reports that came late, and may lack vessels. The water stays hatched, since nothing says which sites' scans were all restored.

**Rejected.** The sites' states of 10 s later would call a site reporting that kept no scans through the outage.

**Test.** The last of `console/tests/slips.spec.ts`.

**Cost.** None.
