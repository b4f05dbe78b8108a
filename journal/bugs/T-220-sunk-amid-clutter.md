# T-220 A ship that sinks amid clutter sails on as that (open)

**Found by** an independent test of the core.

**How it showed.** Its id and MMSI were shown on clutter for up to 43 s, which put off its `lost` alert.

**Cause.** A young echo could join its group, be recognised as it, or continue one of its local tracks under a new label.

**Fix.** An echo under 15 s old, whose site gives it under 0.9, no longer joins a ship that nothing better reports, nor takes the id of one that has switched off. Nor does a doubtful report continue a sure track that its site has dropped.

That left 4 scenes in 40. Clutter that had joined while the ship was afloat carried it on, or a chain of clutter grew 15 s old and then joined.
So a doubted echo that was there beside a lost ship never joins it. Shedding the doubted sources that had come lately left one scene in 150, but hid real ships, and was undone ([T-342](T-342.md)).

**What is left.** Four scenes in 60. To let no doubtful report continue any dropped track mended the one that shedding had left. But it changes every site's tracks, and put off a finding in `wrong-strait` beyond its limit, so it was not kept.

**Tests.** `TestAShipThatSinksAmidClutterDoesNotSailOnAsThat`. `TestAShipThatSinksWithClutterOnItDoesNotSailOnAsThat` is marked as expected to fail.
