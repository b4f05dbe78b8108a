# W-444 A ship that sank while merged raised no `lost` alert after the undo

**Found by** an independent test of the fix of W-331. f74c4fe4 has it too. Of twelve ships, with undos 4 to 50 s after they sank, all were in `/v1/lost` and none had an alert.

**Cause.** The watch has one record for a merged track. The one that it made for the sunken ship lacked the sites that had last held it. A loss also has one chance of 10 s, which a late undo had missed.

**Fix.** It takes its partner's sites, and has its chance at the undo. A vessel that sank over ten minutes before is only listed.

**Cost.** An undo can raise an alert for a false track that ended while it was merged.

**Test.** `TestEitherShipThatSinksWhileMergedIsMissedOnceThatIsUndone`.
