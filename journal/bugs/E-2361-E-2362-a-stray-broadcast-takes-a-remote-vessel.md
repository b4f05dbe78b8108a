# E-2361, E-2362 A stray broadcast takes a remote vessel from its ship, and an id is missing from `was`

**Found by** scenes with leaps of GPS and with partitions, in a test of the fixes of E-1009 and E-1005. Three real nodes showed E-2361, which came with those fixes: release 0.9.0 went back to the late fix.

**How they showed.** E-2361: a ship had a late fix of an hour ago. One message with her MMSI lay 30 km off, and then she was followed for two minutes. Once she had left cover she was shown only at the stray place, with a small ellipse, and after 20 s with no flag. A stray at the end of her cover did the same, if the late fix came afterwards.
E-2362: after a partition, a ship that left cover on the border changed her id, and for 20 s `was` lacked the one that she had just had.

**Causes.** An old fix can reach two tracks that cannot reach each other. The first to be dealt got the vessel, and the other left nothing behind.
A track of the last 20 s was kept out of `was` since a neighbour may still show it, even if it was the sector's own.

**Fixes.** The other track is a vessel too, if the late fix could have led to it and it was measured later or for longer. Both are then shown, with `mmsi_conflict`. A track of under 5 s is no such rival, and nor is a leap that the ship has come back from.
To hand the vessel over instead would let a stranger take a ship's id and class. A sector's own ended tracks are listed at once.

**Tests.** `TestAStrayBroadcastDoesNotHideTheShipThatLeavesCover`, `TestAShipThatLeavesCoverOnABorderAfterAPartitionListsTheIDThatSheJustHad`.

**Cost.** The stray is still shown, flagged, until a late fix comes that could have followed it. A broadcast that leaps in a ship's last seconds of cover now leaves two vessels.
