# Leads: the core, at 18c5b366
`core/` has the earlier storm and audit, with `Node.clock`, `power_off` (DISKS=1: a loop ext4, shut down without a flush), `loss` and `delay`.
Run `storm.py PROGRAM @NAME.plan 1 --seconds 150 --sectors 2 --vessels 24 --quarantine` (seed 2 for slow).

## Five audited runs: 57,059 acknowledged reports, none lost or counted twice; no version differed; no stream went back
| plan | faults | broken rows |
|---|---|---|
| power | 10 power cuts that drop unsynced writes, 6 on all nodes | none |
| one | one wrong clock, with a kill, pause or reboot | lead 3 |
| loss | 3 and 40% loss | P-104 |
| slow | round trips of 160 to 360 ms, single faults | P-204, lead 5 |
| most | most clocks at -4 s, +1 h, -30 s, -1 h | P-203, lead 2 |

## Leads (each seen once, or only read)
1. **All nodes killed for 40 s, round trips of 600 ms:** n1 was not ready in 90 s ("log directory: it is catching up"), and a roaming console got no further final in 120 s. At 200 ms all was well. `MS=150 core/slow-outage.py PROGRAM` (its exit status judges only mail). Perhaps P-202.
2. **Most clocks 4 s back:** finals differed from `fuse` and `fuse --mail` from second 27, just after a site was put back. The harness may be at fault: it orders acts and scans by stamps that went back, and one altered repeat was accepted. Also then: trails lacked seconds without `gaps`, overdue finals got 404, and `missed_ms` appeared (also in one run of two of P-203).
3. PV11: a report timed 0.6 s before a release took effect was `invalid`, and `accepted` when sent again. record.md's lead h2 is alike.
4. Clutter, in `fuse` (`core/clutter2.py`): a boat with one steady radar label, among 1 to 3 new clutter tracks a second within 300 to 500 m, changes id in 3 runs of 6 (listed in `was`). Once its old id stayed on a clutter track, so a note would too. Once it was missing for 2 s. Near K-12 and K-14. Such clutter raised up to 34 collision alerts in 4 minutes. Thin clutter did no harm.
5. Slow links with a fault: a quarantined site stayed in a neighbour's revision 0 for one second, without `unheard`.
6. After the power cuts `status` showed 45 s UNVERIFIED on both sectors, a minute later. `verify` passed.
7. Read only: `clock.Offset` starts at `wall - answered` and stays nearest to that, so a node over 500 ms from its peers would blame its own right clock.
8. Not tried: a power cut just after `init`, `backup`, `restore` or a division; clock leaps at a division or upgrade; five replicas; heavy load; delay with loss; clutter that two radars share.

## A check of clients' records, at 2d66f941

An independent test made five runs on three to six real nodes, with kills, pauses, cuts, divisions, quarantines, packet loss of up to 30%, and 20 power cuts that dropped unsynced writes. Its own checker had 65 rows.

| row | examined | broken |
| --- | --- | --- |
| an acknowledged report is exported once, as it was sent | 178,111 | 0 |
| a version has one content | 191,091 | 0 |
| no stream goes back | 212,161 | 0 |
| a final equals `fuse --mail` | 6,581 | 0 |
| an acknowledgement, note or zone stays | 19,822 | 0 |
| no mail is missed | 1,272 | 828, in one run: a node was dead for 9 s just after a division. Not repeated |
| a track is of one vessel, within `bound_m` | 358,447 | 6: vessels 100 m apart, in their first 10 s. Not repeated |
| a reporting site is not called silent | 12,503 | 20 (P-104) |
| revision 0 shows a vessel once, or flags it | 46,750 | 3 (S-72) |

Two more rows failed by that checker's own errors, and the rest held. It did not try wrong clocks, delay, heavy load or upgrades.

Read, and not tried:
- Repeated steps back of the clocks, each under 1.5 s, need no witness. A quarantined site still votes on a leap.

## A check of clients' records, at 42373a56

An independent test made nine runs on three to six real nodes: wrong and leaping clocks, delay with loss, five replicas, six power cuts around divisions, and 7,000 reports a second through four outages. It planted no errors in its new rows.

| row | examined | broken |
| --- | --- | --- |
| an acknowledged report is exported once, as it was sent | 791,761 | 0 |
| a version has one content | 174,147 | 0 |
| no stream goes back | 192,684 | 0 |
| a final equals `fuse --mail` | 6,105 | 0 |
| a confirmed call has one alert | 14,899 | 0 |
| a vessel is within `bound_m` | 185,103 | 0 |
| `late` is deserved | 166,170 | 140, with all clocks 4 s ahead (K-5) |
| a live revision lists each label's newest saved report | 3,687,524 | 5,462, in that same run |
| a change of site holds from the next second | 58 | 6, in that run too |
| a barred site leaves the picture | 680 | 1 (S-300) |
| a replay gives one answer | 894 | 47: W-300 to W-302, sites that are `unknown` during faults, and fields that are documented as today's |
| an alert is the same everywhere | 28,695 | 54: its `tracks` gained an id as a copy was folded in |
| an alert stays listed | 11,638 | 93. The three ids that were traced were the checker's errors |

- By reading: steps ahead of under 5 s need no witness, so a slewing time service can take the log any distance ahead.
- After all nodes were killed with two clocks 40 days ahead, the kept time was over 1 s behind.
- Not tried: the full coast's load, leaps of sites' clocks, merges, splits, `admit`, `/v1/view` and upgrades.

## A check of clients' records, at c398e67f

An independent test made eleven runs on three to six real nodes, with merges, splits, `/v1/view`, `admit`, divisions, upgrades and leaps of sites' clocks. It found H-410, H-411, P-410, S-410 and W-410 to W-412. It planted no errors in its new rows.
Eight runs are counted here. Two more were upgrades from 18c5b366, which lost no report or act. The last was an `admit` onto an old disk, which gave up 4,711 reports (K-4).

| row | examined | broken |
| --- | --- | --- |
| an acknowledged report is exported once, as it was sent | 1,019,968 | 0 |
| a version has one content | 158,329 | 0 |
| no stream or view goes back | 185,073 | 0 |
| a confirmed call has one alert | 17,351 | 0 |
| a vessel is within `bound_m` | 97,724 | 0 |
| a merge, a split or its undo holds | 11,262 | 11. Some were a label that had ended, or an outage. Those among leaps of the clocks were not traced |
| a replay gives one answer | 3,788 | 39: W-412, and some of the leads below |
| an alert is the same everywhere | 71,451 | 88: its `tracks` gained an id as a copy was folded in |
| an alert stays listed | 52,891 | 731. The 17 ids that were traced were the checker's errors |
| an honest site is not `suspect` | 17,445 | 142, in samples all of sites whose clocks had been set wrong |

Seen, with no script or control:

- A split and its undo at a border gave a ship four ids in 14 s.
- The seconds that a true leap of the clocks passes over have no final.
- A node of 18c5b366 that waits in an upgrade still answers `/v1/alerts`, without `calls`.
- At 1c4f0105, a change of every node's program with a division pending gave 8 to 13 s of `unheard`, three times of three. In two such runs `fuse` differed, and not every difference was traced.

Not tried: the full coast's load, `frames=differences`, and a true leap back.

## At e7c359f2

A test of the cluster's fixes found L-500 and H-501. Three rolling upgrades of three sectors under load, two from 18c5b366 and one from f74c4fe4, kept all 35,752 acknowledged reports, and `verify` passed 30 times of 30. None was validly compared with `fuse`. Unconfirmed:

- `status` called healthy nodes down at round trips of 600 ms.
- Killing all nodes during an upgrade left 10 s of finals `unheard`.
- Replays differed between requests during upgrades from 18c5b366.
- While a log is stopped for old disks, `/readyz` calls their running nodes silent.

No independent test has tried the fixes of L-500, H-501, H-460, H-461, H-467, A-468, T-464, T-465, W-466, W-470, T-471, T-473 or C-474.

## At 7f7373cf

A check of clients' records saw two wrong answers, once each. Both were then repeated on real nodes: an unflagged final that differed from plain `fuse` ([W-751](bugs/W-751-second-of-effect.md)), and a merge that got 400 ([W-752](bugs/W-752-merge-after-an-outage.md)).
The search for the first also found [S-750](bugs/S-750-merges-and-waiting-finals.md).

Read, and not tried: a sector's doubt about titles lasts as long as its `unheard`, but a neighbour reads its notices 2 s later. If a title lapsed just then, and no mail was missed, an unflagged final might differ.

## A check of clients' records, at b695ca21

An independent test made 17 runs with 140 faults and about 928,000 acknowledged reports: power cuts, frozen, full and old disks, partitions, and outages amid divisions. It lost no report, act or call, and found S-700, W-701 and W-702. It planted no errors in its new rows. Not followed:

- An undo got 200 while its vessel's sector, cut off from the directory, showed the merge for 18 s more.
- After repeated splits at a border, the broadcast and the dark half swap ids.
- A replay of a second within an outage lists today's sites.

Not checked: deadlines, `/v1/view`, wrong clocks, slow links, upgrades and the full load.

## At a5351438

- One revision 0, which said `unheard`, listed no report of a scan that had been acknowledged before its second (`checks/open/core/storm_coast.py`, seed 7, one node cut off and another's clock wrong). The site's tracks may all have lain in other sectors. Seen once.
- Not tried: the design load, and a slewing clock.

## After the fixes of the log and of overload

Each was seen once, or only read.

- A replica that is seconds behind its log logs no timeout of mail, and nor does a judge. So a sector whose followers are all behind may put off its division: seen with 75% of reports refused.
- Around a division in an overload, a recorder was recalled, gave up and was recalled again about every 25 s, for 130 s. Try no recording while a known fork lies ahead.
- Six minutes after 135 s of overload had ended, most finals were still owed, and a node had 8.9 GiB.
- One slow sector delays its neighbours' finals, and stops their revisions, for up to five minutes. By the code that spreads to theirs.
- Three storms on a very busy machine had lasting `unheard`, two of them after one node's fault.
- Once all three nodes refused connections 35 to 50 s after a pause of 40 s. Three more runs did not.
- P-990's script was not run again after the stripes were narrowed for L-2341. One of three runs of a leap with real packets had a third of its frames late.
- Not tried: an upgrade or `admit` while a judge sits; resignations under a want of cores or disk alone; false differences of snapshots with scopes, skips, restores or unlike processors.
