# Refilling an emptied disk's history

**Outcome:** missing stretches are copied by a task of their own, at once. The scrub only looks for damage.

## The problem
`coastpic faults --seed 2` on commit 4b3910d, on a machine with about ten times more work than cores, **lost a stretch of
acknowledged reports.** Two nodes' disks were emptied a minute apart, and then the third's copy was cut. Each node had said
`ready` before the next fault. But old history came back only through the scrub, which rests ten seconds between passes, gives
way to all other work, and began again from the newest stretch whenever the replica recovered. Neither node had reached that stretch.

## Options
| | |
| --- | --- |
| Be ready only when all history is back | Safest, but thirty days of the full coast are terabytes: the node would take no reports for days. Not built. |
| Have the fault test wait for the scrub | It hides the window and leaves it open. No. |
| **A refill apart from the scrub** | It reads seals and sizes only, runs every second, gives way to nothing, and goes on from its last gap. |

The window is now the time that the copying takes, one file at a time. It is not zero, so `status`, the metric
`coastpic_history_refilling` and the promises say when a disk still counts as failed.
