# E-201 A dead radar passed for an empty sea

**Found by** an independent test of the clients and connectors.

**How it showed.** With `$GPZDA` going on, the site was `ok` 130 s after its radar died.

**Cause.** Every sound sentence was a sign of life, but for another sensor's targets.

**Fix.** Each format lists its own talkers and sentences, and nothing else counts.

**Test.** `TestOtherEquipmentOnTheFeedIsNoSignOfTheSensorsLife`.

**Cost.** A working radar that sends nothing over an empty sea is `silent`.
