# T-612 A hung radar's stuck tracks stay if they have a bare MMSI

**Found by** an independent test of T-282's last fix, which caused it. No earlier release had it.

**How it showed.** A radar hung at 80 s, with one filtered track, and two with only an MMSI and sigmas. It still passed on a live fix.
Those two stayed until 200 s, up to 720 m off, within `bound_m`. They had gone by 125 s at c6dd09d8.

**Cause.** `judgeEchoes` takes such a track for a fix that is passed on, and so does not leave it out.

**Fix.** A track with a bare MMSI that has not moved since the echoes stopped is no live fix, and is left out with them (`stoppedWithEchoes`). It still cannot have its site called hung.

**Cost.** A true fix that arrived just before the hang is left out too, once it has stood for 30 s and twice its last interval.

**Test.** `TestAHungRadarsStuckTrackIsLeftOutThoughItHasABareMMSI`.
