# W-30 One call raised a second alert after two upgrades

**How it showed.** In one seeded storm, a beacon sent one burst. Its alert ended after a restore, and a later upgrade raised another.

**Cause.** The first cut under new rules can be a final. The live memory, which begins empty, then never read the second that this closed, unless the handover had slow reports.
So the beacon was missing from revision 0, and came back with the next handover.

**Fix.** The first live step after any handover reads what has closed since. A replay of finals alone, which has no live step, no longer gathers those batches without end.

**Cost.** None.

**Tests.** `TestTheFirstPictureAfterAnUpgradeHasWhatClosedJustBeforeIt`, and `TestCallsAndActsOutlastAStorm`, which found it.

**Attacked.** Seeds 47000 to 47003 of the storms raised one alert for each call.
