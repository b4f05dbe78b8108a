# T-343 A moored ship that only a radar site passes on is hidden between its fixes

**Found by** an independent test of the fusion, through `fuse` on 3 seeds of 3, and on a running node. 20d1e383 has it too. It breaks PP8 and PB15.

**How it shows.** A site of kind `radar` hears a moored ship each three minutes, and reports that fix each second, carried on. Every report is accepted. The ship is shown for 16 s, and is then missing from 101 of 114 finals, with no alert. `seen_ms` makes no difference.

**Cause.** Only a site of kind `ais` has broadcasts, so the fix counted as an echo that its radar had lost, and lost existence from its fifth second.

**Fix.** A track with an MMSI or a status may be a broadcast, whoever sends it. It counts as coasted only after two of the transponder's intervals (`coastedMs`), and is widened for turns as a receiver's fix is.

**Cost.** Nothing tells it from an echo with an MMSI that a radar has lost. That now stays while the radar sends it, for up to a minute more under way, and six at rest. Simulated coasts show no more false tracks.

**Tests.** `TestAMooredShipThatOnlyARadarSitePassesOnIsShownBetweenItsFixes`. `TestAFixThatAnySiteKeepsPassingOnIsShownUntilTheNextIsDue` draws kinds of site, formats and rates: 106 scenes of 200 lost their ship, and now none does.
Through `fuse`, the first case misses no final on three seeds.
