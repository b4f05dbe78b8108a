# A newcomer's trial

**Somebody who had read no code followed the guides word for word, at commit 057a39e. Most steps worked unaided. Replacing a dead machine did not, because of a bug, and the restore took two tries.**
A test of the public contract from outside then found the interface as written, and three faults of the fusion.

## The problem
Those who write a guide know what it leaves out, and our tests try features one at a time. An administrator uses them together.

## What tripped us
| step | unaided? | what went wrong, and what changed |
| --- | --- | --- |
| `make run`, the tutorial, a first scan | yes | The README did not say what `cov` is. `--help` gave 36 commands in one list, and now has seven groups. The console said "naive product", which only `scoring.md` defines |
| three nodes with TLS, and sign-in through `oidc-provider-mock` | yes | The guide's "viewer" and "administrator" are `console` and `admin` to the program. It now uses those names |
| renewing and revoking certificates; the logbook; an emptied disk | yes | "Run the same `init` again" is wrong once a node has been replaced |
| replacing a dead machine | **no** | `add` copied another node's settings after their paths had been resolved, so the new node looked for `cluster/n3/sign-in.secret`, and would not start. It also dropped `move_above_bytes_per_second` |
| backup and restore | at the second try | The administrator's guide had no link to it. With one machine gone for good, the restored nodes waited for it, and `status` spoke only of credentials. The remedy stood after the numbered steps, and is now step 2. The lost node's certificate stays valid until `drain`, which nothing said |
| looking at the limits | **no** | `coastpic limits` with no flag looks like a question. It reset the limits of every site. It now refuses |

`add` used to copy a list of settings, so each new setting was forgotten. It now takes them all as written, and leaves out the few that belong to a machine.

From `architecture.md` alone we named the right path for a report, and the right package for a new alert, format and rule of association. Its list for an alert lacked three places.

## The contract, from outside
Throwaway Python drove three nodes on a coast across the antimeridian, with 33 vessels, scans up to 8.5 s late, a site added and another quarantined.
It also sent about 90 odd requests, and took the majority away. No verdict, role or status code was against the contract.
All 300 finals had the same bytes on each node, and the same digests as `fuse` gave from the export, even with the reports split, repeated and reordered.
Notes and trails followed a merge. All nine kinds of alert were raised by staged incidents, four of them only through `fuse`.

Those incidents had two radars and one receiver, with plain white noise. At commit 5ff0ae8 they showed:
- With AIS scans out of order by up to 9 s, a vessel that stopped broadcasting stayed lit in revision 0 for a minute, in 7 cases of 16. So `ais_off` came after 81 s, and not about 25.
- With late AIS, two stopped vessels 40 m apart swapped ids in revision 0. In 7 runs of 12 their rendezvous gave both the same name.
- A broadcast that no radar saw was tied to a vessel 1 km abeam, whose own broadcast had jumped. That vessel took its MMSI, and one alert stood for both.

## Mending the first two
We ran the same generator on six seeds, each with four kinds of delay: 24 runs, with 48 switch-offs.

| | before | after |
| --- | --- | --- |
| `ais_off` comes after 81 s | 14 | 0; all within 31 s |
| the broadcast changes its id, in revision 0 | 47 times | 4 |
| the same, in the final | 25 times | 0 |
| runs that end with it under another id, in revision 0 and the final | 8 and 11 | 0 and 0 |

**The switch-off.** It looked as if a late scan revived a dropped label, but none did. A receiver that reports a vessel every second is given 3 s of patience, and any other a minute.
A scan that was still on its way looked like a gap, and so earned the minute. The final reads the scans in order, so the live memory now takes its gap (`takeUpGaps`).
Doing that at once was wrong: where the receiver also skipped a report in ten, lit vessels showed dark 1.2% of the time, in place of 0.14%. Waiting until three scans have left the vessel out gives 0.20%.
A report that really is skipped just before the switch-off can still earn the minute: once in 48, with those skips.

**The swap** needed no late AIS, and the final had it too. Noise crossed the two vessels' echoes for a second, and then the broadcast followed its own echoes into the other group, whose id it took.
[The exchange](turns-and-crowds.md) keeps a broadcast in its group, but runs only after each site's own move. Now, if a broadcast has gone to a nameless neighbour [within 80 m](price-of-doubt.md), the two groups change places (`followBroadcasts`).
Which sources lie together is not touched in that second. The four changes that remain came in two pairs, of 1 s and 16 s. Two dark vessels can still swap.

On seeds 101 and 102, revision 0's changes of id fell from 22 an hour to 19 in `foreign-dense`, and by 2 to 5% in `strait+labels+makes`. `harbour` moved both ways over six seeds:
in the mean, late changes went from 4.57 to 4.64, and large ships doubled from 4.15% to 4.31% in revision 0, and from 4.03% to 3.82% in the final.

A rendezvous or a collision between two vessels of one name now gives their ids too. The third fault is [mended as well](price-of-doubt.md).

## Wrong guesses
We took a missing `lost` alert for a bug. The radar that had held that vessel best was quarantined for 4 s meanwhile, and the alert asks that it has worked without a break, even if another has.
We first blamed the shared name on an MMSI that had moved. It was the ids that had.
