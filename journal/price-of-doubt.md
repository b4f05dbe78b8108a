# The price of doubt: what rules against liars cost honest traffic

**Outcome.** Three rules had made honest scenarios worse, each in its own way. Most of the loss is back, and the attacks read as before. Two areas **still miss the limit of 1.2.**
Revision 0, worst seed. We found the causes on seeds 201 to 203, so those are no longer unseen.

| | commit 725d5d3 | before | after |
| --- | --- | --- | --- |
| `patchy`, 201 to 203: area | 1.12 | 1.46 | **1.23** |
| the same: dark error | 0.99 | 1.24 | 0.99 |
| `foreign-vague`, 201 to 203: area | 1.24 | 1.38 | 1.15 |
| the same, 206 to 208 | | 1.23 | 1.15 |
| `strait+labels+makes`, 201: area | 1.16 at most | 1.26 | **1.22** |
| `wrong-identity`, 309 to 316: ANEES | | 0.32 | 0.32 |
| `wrong-all`, 317 to 332: ANEES, inside | | 0.57, 98.5% | 0.57, 98.5% |
| `attack-pair`, 311 to 316: ANEES | | 0.91 | 0.91 |
| `attack-all`, 305 to 316: ANEES | | 1.23, and 4.75 since 2087779 | 1.23 |

We had blamed the rule that holds two lone feeds against each other, among others. Switching it off changed nothing in `patchy`.

## A relay's unseen broadcasts (`patchy`'s area)
A radar that passes on a broadcast which nothing sees counted as [a little silent](false-broadcasts.md). Where two relays were the only cover, that was true of 15 and 30% of their tracks, and the ellipses of moored vessels doubled.
In `wrong-identity` it is true of about 2%. So the silence now falls once the share passes a tenth (`silenceOfRelay`).

| it falls from | `patchy`, seed 203: area | `patchy+spoofed`, seed 2: ANEES |
| --- | --- | --- |
| never | 1.46 | 4.2 |
| **a tenth** | 1.23 | 6.7 |
| a twentieth | 1.20 | 22.5 |

This is a real trade, and we kept the more careful one though it misses the limit.

## A camera dragged a radar (`patchy`'s dark error)
A radar that far outclaims the rest is widened by its slow offset from them. One lone camera, with a sigma of 42 m along its range, was 110 m out. The honest radar was widened, and the track went 66 m off.
Now witnesses must be sharper than 25 m along the offset (`canTell`). Vaguer ones could never show a pull of 50 m; a longer pull against them is no longer covered by this rule.
Asking for two witnesses, or for more misfit against one, mended less (the worst of five seeds read 1.07, against 1.02), and cost `attack-pair` coverage (99.0% in the mean, against 99.1%).

## Honest receivers were accused (`foreign-vague`, and the strait)
Commit 7fc3bc9 took out the receivers' allowance, for the second time. Beside vague radars one receiver was inflated, and its kin followed.
- **Widening a receiver's reference** by the coast's confusion (68f4fdc) gave 1.22. But what receivers read is itself the measure of confusion, so it fed back. On one seed of `attack-all`, the time that a pull misled went from 9% to 20%.
- **Raising a receiver's limits** gave 1.15, and took one seed of `wrong-all` from 98.5% inside to 98.0%.
- **The same, but only while neither it nor its kin are inflated,** is kept.

A fifth of the honest sites are still suspect at some time on seed 202. In the strait, one honest receiver was inflated in the third second, and then stayed so, since an inflated site is held to more. We did not mend that.

## An echo sends one broadcast
A broadcast that nothing saw could be convicted onto an echo whose own broadcast had already left it, and took its place ([a newcomer's trial](newcomer.md)). Such an echo now takes no other.
Both broadcasts get their own alert. The first to come keeps the echo, also if it is the wrong one.

## An id followed a spoofed broadcast
Commit 2087779 keeps an id with its broadcast when close neighbours' echoes cross. But all that an echo remembers went with the id, also when a spoofed broadcast landed on a dark vessel 200 m away.
On seed 312 of `attack-all` the ANEES went from 0.69 to 4.75. The rule now holds only within 80 m. With 60 m, the two vessels that it was made for changed ids 20 times in twelve runs, against 9 now and 8 with no bound. Holding it only for still vessels left seed 309 at 1.28, against 0.62.
A broadcast that *creeps* onto a neighbour 80 to 200 m away can still take the id along.

## What is left
**Where radars leave gaps, liars are mostly believed.** With ten spoofers added to `patchy`, six of them from the first second, twelve seeds read an ANEES of 200 to 630, with about 1,100 gross errors a run.
Commit 725d5d3 read 270 to 970 on four of them. We take it that most claim a place which no radar watches, but did not trace them. No scenario of ours has this mix.
