# S-108 A reused label hid a ship 4 km from any border

**Found by** an independent test of pictures and sectors.

**How it showed.** The ship was in no region for three finals, and listed a boat's id.

**Cause.** Claims were matched to tracks by labels alone. So were the names that a final hands to the live memory, 11 s later.

**Fix.** A claim matches only within 600 m, and a name within 1 km.

**What failed.** With 2 km for a claim, 2 random straits of 80 still gave a vessel the id of one 1.5 km away.

**Test.** `TestBordersHideNoShipAmongHulls`, whose second seed showed the live form of it after the first was mended.

**Cost.** None that we saw.
