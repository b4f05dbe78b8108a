# What `fuse` spent that it did not need to

*The figures here are of [the first version](README.md#the-first-version), and some of the code that they measure has gone.*

After [the first round](superseded/speed-fusion.md), `coastpic fuse` took 206,000 to 227,000 reports a core-second on four threads, and only 136,000 to 145,000
when it could use 32. The target is 300,000. **The pictures are the same bytes:** each change was compared with the code before it on 70 s of `coast`, and most also on `strait`, `wrong-all` or `coast+foreign`.

**Binary files now meet the target on one thread or four. With the default of six threads they miss it, and JSON misses it everywhere.** The figures are in [results.md](results.md#offline-speed).

## Why many threads cost more

We suspected spinning, the collector, and tasks that were too small. The scheduler was about 1% of the profile, and the collector 9%, against 3% on two threads.
All the rest was the same functions running slower. That is the machine and not the program: 32 separate processes of one thread, which share nothing,
got 179,000 to 185,000 each, where one alone got 321,000. Its threads are probably the halves of 16 cores, and they share a cache and their way to memory; the guest is not told.

And the threads bought nothing. One goroutine admits every scan, which took about 3 s of a run of 4.4 s, so the others worked in bursts and then waited.
50 s of the coast, part of the way through this work, two runs each:

| threads | 1 | 4 | **6** | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| elapsed, s | 19.6, 19.6 | 7.0, 6.2 | 4.5, 4.7 | 4.4, 5.0 | 4.4, 4.2 |
| core-seconds | 19.6, 19.6 | 26.2, 23.5 | 23.8, 24.3 | 28.1, 31.0 | 35.0, 33.1 |

So `fuse` now uses six cores unless `--workers` says otherwise. Four would read better per core-second, but would keep the user waiting 40% longer.

## What gained

The first row is from the quiet machine. For the others, old and new ran at the same moment on a core each of a busy one, and then swapped cores. That resolves about 3%.

| change | gain |
| --- | --- |
| the heap in pages of 2 MiB, which this Linux gives only on request | 8 to 16% (one run each, on one to 32 threads); but only 1 to 4% on an Intel machine with a far larger cache |
| no pictures for the seconds after the last scan | 11% on 70 s of the coast; next to nothing on a day's |
| vectors passed by value; the groups taken from the sort that lays the sources out; an MMSI vote only where there is one to compare; twins counted only on finals | 6% |
| scans decoded into the memory of earlier ones, and JSON written without a call for each copy | 6% in binary, 9% in JSON |
| no pointers in a step's sources | 1%, and a third less of the collector's work, which a node feels more |
| for long labels, and scans in parts: the picture's buffer sized by its labels, and the ledger's newest scan left unpacked | 6% on `coast+foreign`, nothing on `coast` |

The second is the only large piece of work that was simply not needed, and no profile showed it, since it was the same work as the rest. Late scans and repeats
run the clock on for some 25 s past a recording's last scan. Those seconds' pictures were computed, kept in case a newer scan came, and thrown away. Now the stragglers wait instead.
It is a gain for short recordings only, so it flatters a benchmark, and a live node has none of it.

## What did not

| tried | result |
| --- | --- |
| profile-guided optimisation | 343,000 and 320,000, beside 356,000 and 319,000 without |
| reading eight digits of JSON at once | 7 to 15% *slower* than one at a time, even on numbers of 17 digits |
| predicting site by site, and drawing tracks in the order of their memory | no change |
| the number of a report's particulars kept apart from it | the cache miss only moved to the next reader |
| file buffers of 128 KiB | no change |
| no helpers for a picture while other pictures have the cores | 5 to 8% on four threads, nothing on six |

## What is left

The profile is flat again. In binary: association 19%, fusing 17%, prediction 10%, routing and admission 10%, the audit 8%, encoding and digests 7%, finding the newest reports 6%,
decoding 5%. JSON adds about a third, of which over half is reading. Each report goes through two whole steps, for revision 0 and for the final, and [they cannot be shared](superseded/speed-revisions.md).

Other makers' trackers cost more for each report: `coast+foreign` ran at about 200,000 where `coast` ran at 350,000. A site that reports every third second still has its
tracks fused in every picture, and a label of over seven bytes is hashed.
