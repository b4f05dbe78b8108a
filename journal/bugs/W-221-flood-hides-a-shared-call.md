# W-221 A flooding site hid a call that an honest site also sent

**Found by** an independent test of calls for help on real nodes.

**How it showed.** After 21,000 calls from one site, it and an honest site passed on one call of a shared feed. No alert was raised. Another honest caller's track had no `distress` flag.

**Cause.** The flooder's copy found no room, but was remembered, so the honest one counted as a repeat. The flags had no reserve for each site.

**Fix.** A call's identity includes its site. Each site may always have 256 callers flagged.

**Test.** `TestAFloodOfCallsHidesNoneThatAnotherSiteOrATrackBearsOut`.

**Cost.** A second site that delivers an old call after it has lapsed raises it again.
