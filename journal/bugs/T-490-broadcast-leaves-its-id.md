# T-490 A ship's broadcast moved to another id, and nothing said so

**Found by** `TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged`, on seed 2 of `harbour`, once the fixes of [T-343](T-343-moored-ship-from-a-radar-site.md) to T-345 had changed that run's course.

**How it showed.** In an outage, a ship's old fix was carried onto a neighbour's echoes. Its next fix joined another track, which then bore the MMSI, and did not list the ship's id.

**Cause.** A track lists an id only if it takes most of that id's local tracks. The echoes that stayed outnumbered the broadcast.

**Fix.** A track that takes a steady MMSI from echoes that are still shown has their id in `maybe_was` (`listFormerBearers`). It is only a candidate, since a false broadcast moves in the same way.

**What failed.** To list the id whether or not it is still shown. A broadcast that leapt about a border was then in two sectors' finals.

**Cost.** None that we saw.

**Test.** The one that found it.
