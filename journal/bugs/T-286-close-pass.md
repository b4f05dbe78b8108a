# T-286 Two dark boats stayed one track after a close pass

**Found by** [random close passes](../close-neighbours.md), while looking for [K-14](K-14-ids-pass-to-a-neighbour.md).

**How it showed.** In 16 passes of 300, one boat had no track once the two were 250 m apart again. No radar saw both, in those that we read.

**Cause.** Their parting echoes were learned as a hull, which grew just as fast. That was guarded against only at rest. And a boat that did leave the group was hidden as a track that had drifted, for up to 440 m.

**Fix.** For five minutes after two lasting groups have become one, echoes that sail apart make no hull, and one that draws away as it states is shown (`mayHoldTwo`).

**What failed.** Both rules for every vessel under way. Doubled long ships rose from 6.9 to 10.9% in `few+hulls+dark`, and a dragged track that states its drag was shown.

**Two more causes.**
- The leaver had to prove 40 m of travel by its positions. After a meeting, 20 m by its stated velocity now does (`leavesAfterMeeting`).
- One that had sailed off was taken back as a double, or as one end of a hull.

On the fresh seeds 3000 to 3399, 3 passes fail for 6: two lack a track, and one has a wrong id.

**What that left.** On seeds 79 and 533 one boat is already a guest, with no id, so its joining is not noted. To note it mended both, and no fresh seed.
But the bay's drill then raised five needless alerts, where four are allowed, so that was undone.
On seed 163 the boats are one track from the first scan. The one that leaves then gives the reports of a dragged track that states its drag. To show every such track fails the two tests of dragging.

**Tests.** `TestAfterAClosePassEachBoatIsShownAndHasOrHasListedItsID`.

**Fixed by [showing what a site is sure of](../never-hidden.md).** The leaver is shown as `ambiguous`, and so is a dragged track. `TestEvenTheHardestPassesEndInTwoTracks` holds that.
