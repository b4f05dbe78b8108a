# P-2000, P-2003 A sinking near a border lost its `lost`

**Found** by scripted scenes across a border, played through `fuse` and a node.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| P-2000 | the alert of a ship that sank 150 m before a border ended by itself | its coasting track's title passed on, and the next sector found the loss too old to raise | the sector that raises a loss keeps it until the vessel is measured again (`Vessel.Seek`) | `TestALossOutlastsTheTitleOfItsTrack` |
| P-2003 | a fast craft that had gone dark, and sank just beyond a border, raised none | the new sector waited for a receiver to miss it, and none had heard it | a vessel that no receiver has heard here is missed by its echoes | `TestACraftThatCameDarkOverABorderIsLostByItsEchoes` |

**Cost.** If the title passes in the 10 s in which a loss is due, both sectors may raise it.
