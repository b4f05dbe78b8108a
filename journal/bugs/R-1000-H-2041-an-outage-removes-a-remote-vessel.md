# R-1000 A sector's outage removes an accepted remote vessel from every picture

**Found by** reading the code, and shown on six nodes.

**How it showed.** One sector was down for 55 s while the other accepted a fix in its waters. Neither showed the vessel afterwards.

H-2041 was the same after a restore of sectors that were backed up 45 s apart.

**Cause.** A fix lasts 18 hours, and its letter was given up after 30 s.

**Fix.** A watermark already tells a sector that it has missed mail. Its notices now ask the sender for all the fixes since, page by page, until it has the last. Fixes that come out of order could give two namesakes one id, so a seat goes to the vessel that was heard of first.

**Tests.** `TestASectorThatWasDownIsSentEveryFixThatItMissed`, `TestRegistersThatMissedEachOthersFixesEndWithTheSameIDs`.

**Cost.** Notices have new fields, which release 0.9.0 passes over, so a request waits for the sender's upgrade. A block has two more columns, and those without are still read. Each page costs the sender one pass over its register. Live pictures do not say that fixes are on their way.
