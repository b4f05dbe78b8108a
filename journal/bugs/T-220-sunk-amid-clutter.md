# T-220 A ship that sinks amid clutter sails on as that (open)

**Found by** an independent test of the core.

**How it showed.** Its id and MMSI were shown on clutter for up to 43 s, which put off its `lost` alert.

**Cause.** A young echo could join its group, be recognised as it, or continue one of its local tracks under a new label.

**Fix.** An echo under 15 s old, whose site gives it under 0.9, no longer joins a ship that nothing better reports, nor takes the id of one that has switched off. Nor does a doubtful report continue a sure track that its site has dropped.

**What is left.** One random scene in ten still shows it, for 11 s. Before the third rule it was seven in sixteen. Clutter that joins in the first seconds is the likely way.

**Test.** `TestAShipThatSinksAmidClutterDoesNotSailOnAsThat` is marked as expected to fail.
