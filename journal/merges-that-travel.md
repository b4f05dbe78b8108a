# Merges that travel

**Problem.** An undo must give each of two vessels its id and note, and list one that has gone where it was last seen. All that it had was the act's labels, and what its own sector had seen of those.
Each fix added a case (W-107, W-330, W-331, W-332, S-330). So we wrote a random test: pairs are merged, cross or not, are renumbered or vanish, and are parted. Twelve seeds, of 96 pairs, gave 152 faults, nearly all with a border.

**Options.**

| | |
| --- | --- |
| Send the rulings' fixes to every sector | They are followed when a final is cut, before its mail is due, so finals would depend on the mail's timing. They also end with their labels |
| Keep the two in the watch | The tracker needs them to give ids back, and finals cannot read the watch |
| Keep them in the tracker's vessels | A vessel that has gone has no record there |
| **Keep them beside the titles** | These follow the finals, outlast upgrades, go into notices, and are read by both memories and the watch |

**Design.** Each final says of both sides of a merge which strands they now have, where each was last reported, and under which id it is shown (`tracking/merge.go`). The track's claim carries that, and the newer word stands.
The hidden id is claimed like a shown one, so only its holder moves its title (`border/merges.go`). Every sector that sees the partner lists a vessel that has gone, and only the owner raises its alert.

**Steps.** That left 16 faults in 40 seeds. Four were doubles, since the two titles changed hands some seconds apart: the hidden one now follows the shown track. In the rest, a neighbour's word on a note was older than the undo. Then 60 seeds had none.

**With faults.** We then added late sites, outages and stalled mail. On 120 seeds, 16 pairs ended wrongly, all after a stall.

| cause | fix |
| --- | --- |
| Mail from before the undo said that the lost vessel had turned up as its partner | Word on a parted id counts only if it was sent 30 s after the undo |
| An old claim, or the list of missing vessels, gave the partner the other's id again | A parted vessel refuses that id, and is sought under its own |
| Refused, the id was then a candidate, and the watch joined the two | It is ruled out |
| The track had got a third id, and the one that left took its partner's along | The partner is first linked to the track |
| After an outage, the live steps rested on a final from before the undo | They go on parting the two until the finals have |
| A far sector had been told that a note was on the merged track, and no word comes of a lost vessel | It moves the note back at the undo |

**Cost.** A second claim for each merged track near a border, and up to 16 labels in the first. A merge now also holds through a second renumbering that the tracker follows.
