# Refilling an emptied disk's history

**Outcome:** missing stretches are copied by a task of their own, at once. The scrub only looks for damage. The node serves meanwhile, but `/readyz` waits.

## The problem
`coastpic faults --seed 2` on commit 4b3910d, on a machine with about ten times more work than cores, **lost a stretch of
acknowledged reports.** Two nodes' disks were emptied a minute apart, and then the third's copy was cut. Each node had said
`ready` before the next fault. But old history came back only through the scrub, which rests ten seconds between passes, gives
way to all other work, and began again from the newest stretch whenever the replica recovered. Neither node had reached that stretch.

## Options
| | |
| --- | --- |
| Serve only when all history is back | Thirty days of the full coast are terabytes: the node would take no reports for days. Not built. |
| Have the fault test wait for the scrub | It hides the window and leaves it open. No. |
| **A refill apart from the scrub** | It reads seals and sizes only, takes no turn in the queue, and asks again only for its gaps. It stands aside only while the replica fetches what it starts from. |
| Show the gap in `status` alone | Tried first. But scripts wait for `/readyz`, and so would take the next disk. |
| **`/readyz` waits, and `/readyz?for=reports` does not** | Whoever replaces disks waits for the first, and load balancers use the second. |

A node is not whole until the refill has looked, since a recovery may leap over days. So after every start `/readyz` waits for one reading of every kept seal.
172,800 readings (thirty days) of one small, cached seal took 5 s; a cold disk will take longer, and was not measured. Names alone would be quicker, but would pass a file that is cut short.
If a stretch is on no node that answers, `/readyz` waits until the absent one returns or is drained.

The scrub gives way for at most 3 s before each stretch, so it advances on a saturated node too, if slowly: a pass over thirty days then takes over a week.
