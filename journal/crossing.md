# Crossing from the first version

**An existing cluster crosses by backup, `coastpic cross` and restore. Every report crosses, with its verdict and the time at which it was logged. Pictures, track ids,
and credentials that were issued after set-up do not.** Revocations do ([credentials](credentials.md)). The steps are in [the guide](../docs/upgrading.md#crossing-from-the-first-version).

## The problem
Two things changed at once: the log's engine ([raft](raft.md)), and a log for each region became one for each sector ([sectors](sectors.md)). The plan was plain backup and restore.
We tried that with the program of 901194a, three nodes and 44,728 reports in five regions. Restore refused every stretch, since a seal named a region and not a sector.
Had it not, nothing would have read folders called `r01`.

## Options
| | |
| --- | --- |
| upgrade node by node | both engines would have to stay in the program, and vote together |
| leave the old history to the old program | costs nothing, but a month of reports would be missing from exports |
| serve old regions' folders beside the sectors' | a second way to read history, for 30 days' use |
| **rewrite the backup** | one small package that nothing else depends on, and that can be deleted later |

`cross` merges each 30 s of all the regions by their logs' clocks, leaves out the copies that were logged across seams, and seals the result under rules that no program has.
The archive already knew what to do with history under other rules: it exports the reports, and begins the tracks anew.

## What we saw
- From 901194a: the new cluster exported the same 44,728 lines as the old one had, field for field, and took new reports under the old tokens. An old picture answered 404.
  The old program still verified the one region that we asked for, from its backup.
- From 737aeca, which had sectors on JetStream: plain backup and restore gave as many reports as before. The tracker had changed meanwhile, so pictures were gone there too.
- The new program refuses an old data directory, and leaves it alone.
- It has not been run on a month of the full coast. It works on one core.

## A wrong guess
The first draft skipped any stretch that it had written before. But a backup of a running cluster can have a stretch of one region and not yet of another, and the second run would have
left those reports out for good. A seal now says how many regions it was made from, and is made again if that has changed.
