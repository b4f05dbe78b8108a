# W-335 A ship was in `/v1/lost` twice under one id

**Found by** an independent test of the borders, in 3 runs of 3. 20d1e383 did not have it. The ship vanished again while [S-334](S-334-gap-just-after-a-crossing.md) had it in two sectors.

**Cause.** Since 0c1681d9, a vessel is missed by the sector that showed it when it was last measured. Here both did, and they agreed on its id only afterwards. The desk dropped repeated ids only in replays.

**Fix.** The desk always lists an id once, with its last sight. Both sectors still remember it: if one left it to the other, a vessel could be in neither.

**Result.** On a real node, 24 such ships returned for 3 to 10 s. 21 had two entries, and now 6 do, as on 20d1e383. Those 6 returned too briefly for the ids to be joined. Their second entry has its own id, and now names the first in `returned_as`. There are 24 `lost` alerts, where 20d1e383 has 28.

**Cost.** None seen.

**Test.** `TestAShipThatVanishesWhileTwoSectorsShowItIsLostOnce`. Without the fix, 9 of its 11 cases fail. A scene with only that ship did not show it.
