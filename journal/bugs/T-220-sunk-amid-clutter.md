# T-220 A ship that sinks amid clutter sails on as that

**Found by** an independent test of the core.

**How it showed.** Its id and MMSI were shown on clutter for up to 43 s, which put off its `lost` alert.

**Cause.** A young echo could join its group, be recognised as it, or continue one of its local tracks under a new label.

**Fix.** An echo under 15 s old, whose site gives it under 0.9, no longer joins a ship that nothing better reports, nor takes the id of one that has switched off. Nor does a doubtful report continue a sure track that its site has dropped.

That left 4 scenes in 40. Clutter that had joined while the ship was afloat carried it on, or a chain of clutter grew 15 s old and then joined.
So a doubted echo that was there beside a lost ship never joins it. Shedding the doubted sources that had come lately left one scene in 150, but hid real ships, and was undone ([T-342](T-342.md)).

A ship that only doubted newcomers report now stays shown, but they do not advance its `seen_ms`, from which `lost` counts. Nor does a doubtful report continue one of its dropped tracks.
Of 300 scenes, 33 had a false sighting, and now 9 have. The first rule alone left 11 of the first 150, and both leave 3.

**Cost.** A ship that has switched off, and passes to a radar that doubts it, has an old `seen_ms` for up to 15 s.

**What that left.** In the six of those nine that we read, the id came back on other clutter, 13 to 47 s after the sinking.
To let no doubtful report continue any dropped track changes every site's tracks, and put off a finding in `wrong-strait` beyond its limit, so it was not kept.

**Tests.** `TestAShipThatSinksAmidClutterDoesNotSailOnAsThat`, `TestAShipThatSinksWithClutterOnItDoesNotSailOnAsThat`.

**Fixed by [two clocks](../two-clocks.md).** Its id may still be shown on clutter, but `seen_ms` does not move. `TestAShipThatSinksIsNotFoundAgainInLaterClutter` holds that.
