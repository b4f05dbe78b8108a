# H-352 A vessel was in `/v1/lost` twice after an undo beyond a border

**Found by** an independent test of upgrades, on running nodes at 51108797. It needed no upgrade or fault.

**How it showed.** One vessel of a merged pair fell silent, the other crossed a border, and the merge was undone. 4 of 6 such vessels had two entries, in each of two runs. On one sector, none had.

**Likely cause.** Both sectors listed the vessel, and the desk joined their lists.

**Fix.** Since [W-335](W-335-lost-twice-under-one-id.md), the desk lists an id once. At c088f858 the same case listed each of the six once, in both of two runs on the real program.

**Test.** W-335's `TestAShipThatVanishesWhileTwoSectorsShowItIsLostOnce` covers the desk's rule. None plays this scene.
