# H-61 After a failed read, history served a picture without its tracks

**Found by** the [simulation](../cluster-simulation.md), when failing reads followed an upgrade.

**How it showed.** A stored final came with 200 and no tracks. Consoles had been shown five.

**Cause.** `shown.Read` returned what it had read so far beside its error, and `Archive.Stored` looked for the picture before it looked at the error.

**Fix.** `Read` returns no picture with an error, and `Stored` looks at the error first.

**Cost.** None.

**Test.** `TestAStoredPictureIsWholeOrFailsWhileReadsDo`. It failed first.
