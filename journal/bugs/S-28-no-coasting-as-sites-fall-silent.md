# S-28 As an outage began, a craft beside a ship vanished at once, and did not coast

**How it showed.** In two fault runs, the finals lacked a vessel of long standing for the whole of an outage, where its neighbours coasted for 10 s.

**Cause.** The sites fell silent a second or two apart. While one still reported the craft, the others counted as sites that should see it and do not. So it was taken for what is left over of the ship, and too doubtful to coast.

**Fix.** A site whose newest scan has the vessel says nothing against it (`watcher.lastSaw`).

**Cost.** None.

**Test.** `TestACraftBesideAShipCoastsThoughItsSitesFallSilentOneByOne`. The run of seed 2911, fused again offline, now has both its vessels.

**Attacked.** By reading only. A site that stays silent stops excusing a craft once its strand is dropped, and one that scans on without the craft counts against it as before. Nothing was found.
