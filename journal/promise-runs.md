# The runs that checked the promises

Each run records what clients sent and got while real nodes failed, and holds that to [the promises](promise-list.md). Every run is here, the bad ones too. The newest come first.

## From run 189: centres in network namespaces, upgrades, and the newest features

Somebody who wrote none of the product's changes made the runs. Secured nodes ran in namespaces of their own, 40 to 60 ms apart, with packets of 1,500 bytes. Each had an ext4 volume, from which a power cut dropped what was not synced.
From run 201 the volumes were in memory. `coastpic check` drove them, with 40 consoles. *Load* is the whole machine's, of 32 cores, which other work shared. Until run 215, `fifty`, of 25,000 reports a second, was the most that it carried.
**No acknowledged report was lost or counted twice.** Run 205 says otherwise, through the checker's error. **The full coast outlasts the loss of a centre on time (run 215), but not a sudden delay of 300 ms.**

| run | code | case | load | acknowledged reports | what was broken |
| --- | --- | --- | --- | --- | --- |
| 189 | a0219bc3 | `fifty` in three centres: three power cuts and two cuts of a centre's links | 42 to 91 | 4,775,703 | K-12, for 1 s. Every deadline was met: the worst picture took 1.8 s |
| 190 | a0219bc3 | as 191 | 66 | - | **void:** the script ran `admit` where it could not see the node's disk |
| 191 | a0219bc3 | `bay` on 2 + 2 nodes: one centre loses power, and later the other is cut off. Each time the other takes over, and the loser runs apart for 19 s | 42 to 91 | 1,538,774 | only deadlines. `admit --take-over` took 2 s. The losers acknowledged nothing, were not ready, and rejoined unaided |
| 192 | a0219bc3 | the probe, on `borders` | 52 to 165 | 2,974,673 | nothing that it checks |
| 193 | a0219bc3 | as 189, with a witness as the third | 72 to 165 | 4,808,849 | K-12, for 1 s. **No picture for 18 s:** a centre was cut off while the other still replayed its log, 20 s after its own return. A power cut cost 2.2 s |
| 194 | 4f62cb78, then a0219bc3 | `bay`; all are killed, and started with the new program | 72 to 165 | 869,134 | all were ready in 26 s. **39 of 40 finals differed from the recomputation,** since the new program's checker recomputed the old rules' finals. Run 200 used the old one's |
| 195 | a0219bc3 | `fifty` with BBR: 1% loss, 0.1%, none, and a leap to 300 ms, 30 s each | 52 to 77 | 3,610,753 | K-12, for 2 s. **One picture took 2.03 s at 1%.** No timely report was refused |
| 196 | a0219bc3 | as 193, but each fault waits until all are ready | 58 to 151 | 5,020,133 | K-12: one vessel, for 12 s. **One picture took 2.03 s** as the leader lost power |
| 197 | a0219bc3 | `fifty` with CUBIC: 0.1% loss for 60 s, and a leap to 300 ms | 58 to 102 | 3,490,688 | nothing. The worst picture under loss took 0.6 s |
| 198 | a0219bc3, then b9a5353d | a rolling upgrade on `borders`, with the same rules | 79 to 151 | 1,065,716 | nothing. The worst picture of the upgrade took 0.5 s |
| 199 | b9a5353d | **the full coast** in three centres, with 400 consoles: the leader loses power, a disk is emptied, and all lose power | 52 to 151 | 12,447,114 | **failed three rows of safety, for want of cores:** see below |
| 200 | 4f62cb78, then b9a5353d | as 194, on `borders`, with 4f62cb78's checker | 98 to 128 | 1,008,581 | all were ready in 24 s. Finals then said `unheard`, as the guide warns. No id, alert or act was lost |
| 201 | 96ed99e0 | as 196, on `offshore` | 51 to 77 | 60,000 | **455 seconds of trails,** by the checker's error: it asked remote vessels for points between their fixes. Every deadline was met |
| 202 | 96ed99e0 | as 191, on `borders` | 51 to 77 | 1,534,738 | only deadlines, until each takeover |
| 203 | 96ed99e0 | the probe, on `faults` | 51 to 93 | 405,308 | nothing that it checks |
| 204 | 96ed99e0 | as 205 | 55 to 71 | - | **void:** the script's reboot kept the node's marker in `/dev/shm`, so the node rightly doubted its disk |
| 205 | 96ed99e0 | `bay+patrolled+hulls+incidents` beside a witness, with `disk_never_restored`: while a centre is lost, each other one loses power. Then a disk is emptied | 77 to 133 | 926,665 | **42,424 reports of the patrol "lost", and two more rows,** by the checker's error: a node widens a moving radar's reports before it logs them. Also K-12, and one id changed without `was`, which we did not trace |
| 206 | 4077d73f | the full coast, with a plain load | 158 to 253 | - | **void:** we stopped it after 90 s. Pictures were late from the start |
| 207 | 4077d73f | as 205, with the checker mended | 191 to 303 | 942,822 | K-12, in 62 of 115,186 vessel-seconds. What was left served again within 3 s of each reboot. Deadlines were missed, once with no fault |
| 208 | 1f6c508f | the probe on `borders`, with two direction finders too | 93 to 232 | 3,062,359 | nothing that it checks. Each of 252 bearings was in its final, and 24 such finals came the same from history. Calls took up to 2.9 s to the pager, and the thin link had 87% accepted |
| 209 | 1f6c508f | `coastpic faults --divide --nodes 5` on `borders+incidents+patrolled`, 40 ms, seed 9809 | 93 to 232 | 736,305 | only deadlines, with no fault too |
| 210 | 35b66e65 | as 199, on `fifty` | 73 to 123 | 2,777,143 | only deadlines, while all were off |
| 211 | 35b66e65 | as 202 | 45 to 123 | 1,586,405 | only deadlines, until each takeover |
| 212 | 35b66e65 | as 201, with the checker mended | 45 to 123 | 63,145 | no row, and no picture was late |
| 213 | 35b66e65 | as 207, without hulls | 69 to 123 | 1,250,898 | only deadlines, with no majority |
| 214 | 4f62cb78, then 35b66e65 | as 200, on `bay` | 76 to 123 | 1,046,460 | only deadlines: pictures stopped for 6 s |
| 215 | 35b66e65 | **the full coast** in three centres, with a plain load and 400 consoles: 1% loss, a leap to 300 ms, the leader cut off, and the next one's power cut | 13 to 19 under the faults | 19,957,903, each there once and unchanged | **the leap to 300 ms refused 225,304 timely reports** ([P-990](bugs/P-990-a-leap-of-delay-refuses-reports.md)). No picture was late under the other three faults |
| 216 | a0219bc3, then a2083c7f with its rules numbered 113 | a rolling upgrade on `borders+incidents`, checked by a0219bc3 | 25 to 76 | 1,179,957 | one picture took 2.4 s |
| 217 | as 216's new program | as 215, with a witness and larger TCP buffers | 26 to 76 | 19,698,166, each there once and unchanged | **P-990: 442,290 refused.** Pictures were still late as the leader was cut off, and one was at the power cut |
| 218 | the same | the full coast with CUBIC, and only the leap | 28 to 76 | not tallied | **P-990:** none refused, but pictures fell behind |
| 219 | 5f8c6f54 | as 210 | 33 to 51 | 2,990,502 | only deadlines, while all were off |
| 220 | 5f8c6f54 | as 213 | 33 to 51 | 1,261,620 | only deadlines, with no majority |
| 221 | 4f62cb78, then 5f8c6f54 | as 214 | 33 to 50 | 1,044,756 | only deadlines: pictures stopped for 7 s |
| 222 | f4414eb1 | as 210, seed 13738 | 142 to 426 | 2,735,681 | K-12, in 39 of 307,846 vessel-seconds. **No picture for 71 s:** see below |
| 223 | f4414eb1 | as 202, seed 13739 | 162 to 426 | 1,580,933 | only deadlines: up to 10.7 s until a takeover, and 2.7 s with no fault. Revision 0 did not show one crossing of 31 just once, nor flag it |
| 224 | f4414eb1 | as 212, seed 13740 | 171 to 426 | 62,146 | no row, and no picture was late |
| 225 | f4414eb1 | as 213, seed 13741 | 171 to 426 | 1,249,939 | only deadlines: 12.8 s with no majority, 7.5 s as a disk was emptied, and a final of 12.3 s as the centre was lost |
| 226 | a0219bc3, then f4414eb1 | as 216, on `borders`, seed 13742 | 171 to 426 | 1,055,235 | only deadlines: **one picture took 26 s,** and 1,462 timely reports were not accepted |
| 227 | 4f62cb78, then f4414eb1 | as 214, seed 13743 | 171 to 426 | 915,620 | only deadlines: pictures stopped for 36 s |
| 228 | f4414eb1 | the probe on `faults`, with bearings, seed 13744 | as 222, and about 100 at its end | 401,133 | nothing that it checks |

**Runs 222 to 228** were made side by side, once, after the last fix, by a second person who wrote none of the product. Every row of safety held. The machine was starved, so they say little about deadlines.
In run 222 pictures were late before any fault, and a node got about 0.4 of a core. The disk of one computing replica was emptied while the other said that it was short of cores, and none was current again before all lost power.
In run 226 the nodes got as little. We take that for the cause of its pause, since run 216 had 2.4 s, but did not prove it. Runs 226 and 227 use the old program's checker, which cannot recompute the new rules' finals.

**Run 199** was behind from its first second, and no node was current from second 65 to about 240. All its reports were in the exports once, as they were sent, and the 80 finals that were served equalled the recomputation.
But four questions about the past had no answer in 90 s, two lists of alerts said that they might be incomplete, and the operator had no act confirmed. No answer was wrong.

**The probe** is a script beside `coastpic load --tally`, with an S3 server and `local_days: 0`, and is not kept. In 400 s the leader twice lost power and was twice cut off, and all nodes twice lost power.
A node was emptied while the store was down, and again with it up. The pager failed for 15 s, and the feed was killed for 10.

| promise | what was examined in runs 192 and 203 together | broken |
| --- | --- | --- |
| D128 | 740 vessels' late fixes, out of order and repeated: each is shown once by each node, with its newest fix's time | 0 |
| D128, D116 | 148 late calls for help raise one alert each, and reach the pager: within 2.0 s, but for the pager's and the feed's own outages | 0 |
| D116 | 518 events come, each under one key | 0 |
| D130 | 228 boats that speed, overstay, cross a line or keep the rule raise one alert or none | 0 |
| D118 | 18,444 tracks, live and past, that a scoped token got: none is outside its zone, or was classed as hidden before. It was given no alert, so those were not examined | 0 |
| D125 | 320,678 accepted reports of a radar of 430 targets on 64 kbit/s, 600 ms and 1% loss count once. They were 92 and 95% of all, and history has the rest as `late`. In run 203 each lay within its 99% ellipse | 0 |
| D126 | an old picture is 503 while the store is down, and has its first digest afterwards | 0 |

An emptied node was ready in 21 to 22 s in run 192, with the store up or down. `TestTimesWithALongHistory`, with a month in the store, ran once at b9a5353d: a node started in 1.0 to 2.1 s, and an emptied one was ready in 13.

**The checker's new rows** are for late fixes (D128) and zones' rules (D130). The first examined 26,949 vessel-seconds in run 201. The second examined 131 to 178 breaches in each of runs 193, 196 and 202, with three zones in the coast file. Neither broke.
D122 and D123 are about what nodes choose to do, which no client sees. D124 and D126 fall under the rows on exports. D125 needs an agent, D127 the store's own record, and D129 a tracker that does not sleep.

**Simulated runs at e7866159,** from seed 930000 (`make simulate-faults SIMULATED_RUNS=300`). Three failed, and none is mended:

| seed | what was broken | at a0219bc3 |
| --- | --- | --- |
| 930223, of 300 clusters | 96.6% of a dozen vessels' positions were inside their ellipses, with an ANEES of 0.57. The worst is a broadcast that the oracle misses as well | the same |
| 930027 and 930060, of 75 directories | a good token got 401, just after an `admit`. In the trace that was read, all five replicas of the directory had lost their disks, and only a node without one had the token. Whether the 401 passes was not looked into | the first fails 6 repeats of 8, against 4 now; the second none, against 2 |

The last check on real nodes, at f4414eb1, came before one more change of the core: [the second part of S-981's fix](bugs/S-981-a-silence-kept-a-lack.md).

## From run 182: overtaking in place of the hurry, the planner's divisions, and late fixes

Somebody who wrote none of these changes made the runs, with `coastpic faults`. *Load* and `borders` are as in the next section. Each ran once. The full coast was not run.
**No row of safety broke on real nodes. One did in one simulated run of 168, and is mended.**

| run | code | case | load | acknowledged reports | what was broken |
| --- | --- | --- | --- | --- | --- |
| 182 | 767c4488 | seed 9601, `--outages` on `borders`, 30 ms | 148 to 256 | 468,815 | **failed:** 157 seconds' finals said `unheard`. Deadlines were missed, once just before a fault. **Five times a replica gave up "for want of cores"** just after an outage |
| 183 | 767c4488 | 9602, `--divide --nodes 5` on `borders`, 20 ms | 140 to 256 | 583,732 | **failed:** 138 seconds' finals said `unheard`. Deadlines were missed, with no fault too |
| 184 | 767c4488 | 9603, `--recorders --nodes 4` on `borders`, 40 ms | 127 to 148 | 416,909 | only deadlines, with two nodes failed |
| 185 | 761ad815 | 9604, as 183 | 46 to 95 | 428,892 | only deadlines, when all were killed |
| 186 | 761ad815 | 9605, `--recorders` on `fifty`, 30 ms | 46 to 67 | 3,953,177 | **failed:** the finals dropped one vessel for a while, in the load's first 7 s. The recomputation agrees, so we take it for K-12. Deadlines were missed only with two nodes cut off |
| 187 | 2b040827, with H-964's fix | 9606, as 182 | 36 to 126 | 447,913 | only deadlines, in the outages |
| 188 | 7fe57d74 | 9607, the mix on `offshore`, with satellites, 20 ms | 89 to 114 | 10,834 | only deadlines, under overlapping faults. It lasted under a minute |

- **Runs 182 and 183** ran side by side, and shared only the machine. In both, several logs lost their leaders and stood still in the same four seconds, with no fault under way.
  The first `unheard` of each follows that stall, or a second one 8 s later. So we take it for the machine's disk or cores, though we measured neither. Runs 185 and 187 had no such stall, and kept the row.
- **The replicas that gave up** had counted the time in which their log stood still as time without gain. Their author had just found the same for a node that is cut off, and 7fb30bd1 mends both.
  `TestNoReplicaTakesAnOutageForALackOfCores` failed three times of three before that, and passed 20 of 20 after.
- Only counted: in run 182, 6 of 12 crossings were not shown once throughout the finals, all with a flag, and one changed its id.

| simulated seeds from | code | case | runs | failed |
| --- | --- | --- | --- | --- |
| 880000 | 767c4488 | drawn faults | 20 | none |
| 880020 | 761ad815 | drawn faults | 80 | **880044: a node denied a revision 0 that another had served** ([H-964](bugs/H-964-a-final-passed-a-revision-0.md)). 880067 said `unheard` in the load's first four finals, under a restart, which is only shown |
| 880100 | as run 187 | drawn faults, with `-step-cost 6ms` | 20 | none |
| 880120 | 7fe57d74 | drawn faults, with readers that ask twenty times as often, about the last 3 to 10 s | 20 | none |
| 880140 | 30dcf91f | while a replica records; divisions | 10; 10 | none |
| 880160 | 30dcf91f | far sectors; with a store that freezes | 6; 2 | none |

**Not struck on real nodes:** thin links, the S3 store, a division that the planner chose, sleeping vessels and zones' rules. The checker has no row of its own for any of D122 to D130, which rest on their authors' tests.

## From run 169: the transport, recorders, centres and dividing in place

Somebody who wrote none of these changes made the runs, with `coastpic faults`. *Load* is the whole machine's, of 32 cores. `borders` is `borders+incidents`, with 120 in the strait. The full coast was not run.
**In the runs whose exports could be read, no acknowledged report was lost or counted twice.** We found five bugs by other means, and mended three.

| run | code | case | load | acknowledged reports | what was broken |
| --- | --- | --- | --- | --- | --- |
| 169 | 24123851 | seed 9501, the mix | 64 to 123 | 65,925 | **cut short** after 14 faults: a volume did not come back from a power cut. No other row broke |
| 170 | 24123851 | 9502, `--divide --nodes 5` on `borders` | 64 to 113 | 704,698 | only deadlines: 27 s without a picture after a kill of all during a division |
| 171 | 24123851 | 9503, 2 + 2 nodes 50 ms apart, `--lose-centres` | 97 to 229 | 284,523 | **failed** as 169 did, in its last fault. The survivors' exports were whole |
| 172 | 24123851 | 9504, `--recorders`, 20 ms | 77 to 97 | - | **void:** as 169, on two nodes, so nothing could be exported |
| 173 | f9062355 | 9505, the mix beside a witness, 40 ms | 92 to 148 | - | **void:** the cluster stopped with two bad disks. See below |
| 174 | f9062355 | 9506, 2 + 1, `--lose-centres --divide` | 92 to 132 | 247,667 | only deadlines: in the waits for a takeover, and 4.7 s with no fault |
| 175 | f9062355 | as 171 | 96 to 251 | 284,283 | only deadlines, around the four takeovers |
| 176 | 8d783e4b, with L-961's fix | as 172, with 11 faults | 222 to 251 | 521,461 | only deadlines, with two nodes failed. Under one fault the worst picture took 0.5 s |
| 177 | 671f7b1c | as 173, with the old disk synced | 84 to 258 | 73,819 | only deadlines, with two or more nodes failed |
| 178 | 671f7b1c | 9507, `--recorders` on `fifty`, 30 ms, 4 faults | 84 to 113 | 5,064,588 | only deadlines: a picture took 2.2 s after a kill, and 3.0 s with no fault |
| 179 | 671f7b1c | 9508, `--recorders --nodes 5` on `borders`, 30 ms | 74 to 169 | 339,323 | **failed:** a final dropped one vessel for 1 s, 6 s into the load, as a replica froze. The recomputation agrees, so we take it for K-12 |
| 180 | 671f7b1c | 9509, 2 + 2 and a witness, `--lose-centres --divide` | 33 to 169 | 479,820 | **failed: one id changed without `was`** as its vessel went from r02 to r01, two minutes after the second division, with no fault and no `unheard`. The recomputation agrees. Traced and mended since: see below. Every deadline was met |
| 181 | da8fee12 | 9510, `--recorders --nodes 4` on `borders`, 30 ms | 18 to 20 | 336,419 | nothing. The worst picture took 1.3 s |

- **Runs 169, 171 and 172** got I/O errors from a volume that had been mounted again, as run 141 did when another mount namespace held it. Later runs had a namespace of their own, and none did.
- **Run 180** repeats offline: `faults+incidents` 9509 for 400 s, with `sites_per_sector` 4, at second 315. A false broadcast lay 300 m inside r01, which drew it with its ship's echoes, 3 km off. r02 had only the broadcast,
  and showed it without a title, since its ellipse crossed the border. When r01 parted the two, r02 gave way, and only then told of its id. So `was` came 3 s late. The division played no part. A notice now lists such ids while they are shown.
  The same command on real nodes broke that row again before the change, at the same place, and kept every row after it.
- **Run 173 was the fault's error.** The old disk was put back without a sync, so a power cut 9 s later left one of its files empty. Another node had just been damaged, and the cluster rightly stopped.

**By hand,** at f9062355, on 2 + 1 nodes whose lone one recorded. It answered 76 questions about the past as the others did, with a scoped token too, but for evidence files, which differed by a few bytes that we did not read.
It took over alone, 5 s after the others were killed. All 43 manual calls for help were kept, and reached a webhook within 0.2 s of their answers. A restore from its backup had all 484,826 reports.
`status` counts each stretch that a recorder copies under REPAIRS.

**Simulated runs,** 173 where 300 were wanted.

| seeds from | case | runs | failed |
| --- | --- | --- | --- |
| 130000 | only while a replica records | 20 | none |
| 131000 | divisions under drawn faults, in centres | 12 | 131010: the checker took one slow disk of two nodes for a lost majority |
| 132000 | drawn faults | 70 | none |
| 133000 | the loss of each centre | 36 | 133007: a takeover at a node that held no log reported failure while the logs were electing. Mended |
| 133000 | beside a witness; divisions | 9; 20 | none. Two said `unheard` without an outage, which is only shown |
| 133000 | far sectors | 6 | **133005: a final from within a blackout got 503 for 90 s** (H-963). It did so again in 3 of 14 repeats at da8fee12, and in none of 18 with `always_computes`. So we suspected recorders, wrongly. A snapshot did not say which seconds a silence had passed over, so a replay took a notice for missed, and its `missed_ms` differed from what was served. It is now in the inbox |

After the last fix, at 7def9814, 300 runs of drawn faults (seeds from 770000, 20 faults each) all passed. One of the authors started those, and no run on real nodes followed.

Losing a centre at chosen instants found [L-961](bugs/L-961-a-centre-could-not-take-over-again.md) and [L-960](bugs/L-960-a-new-log-blocks-a-takeover.md), and reading found [H-962](bugs/H-962-a-dispute-never-ended.md).
A replica that miscomputed served one second of wrong pictures before the dispute began.

## From run 160: parked ledgers, keyed fingerprints, short cuts and one compact form

Somebody who wrote none of these changes made the runs. *Load* is the whole machine's, of 32 cores. Each ran once. `borders` is `borders+incidents`, with 120 in the strait unless it says so.
**No row of safety broke on real nodes,** and one did in one simulated run. Three runs failed a row that is also owed, and the probe found [one bug](bugs/H-950-an-explanation-dropped-inputs.md). The full coast was not run.

| run | commit | case | load | reports examined | what was broken |
| --- | --- | --- | --- | --- | --- |
| 160 | 72aad12b | `faults --seed 9401 --faults 24` | 207 to 321 | 122,059 | only deadlines, under overlapping faults or with no majority |
| 161 | 72aad12b | `faults --seed 9402 --faults 7 --divide --nodes 5` on `borders` | 207 to 506 | 614,635 | **failed:** the load's first three finals said `unheard`, with no fault. One sector's lead had just moved, and its mail missed the timeout. Deadlines were missed too |
| 162 | 72aad12b | the probe, on `strait` with 2,000 vessels, seed 9403: 8 faults | 222 to 506 | 6,411,346 | **144 of 580 explanations lacked inputs** (H-950). Deadlines were missed, mostly after the two kills of all |
| 163 | 4d20c580, with H-950's fix | `faults --seed 9404 --faults 6 --outages --plain-clients 2s` on `borders` | 72 to 506 | 645,596 | **failed:** each sector has one second with no revision 0. The logs hurried 46 s after an outage, and only 20 are excused. A picture took 29 s between faults. Only counted: 6 of 17 crossings were missing from finals with no flag; the five named went missing 10 s into an outage, as in run 156 |
| 164 | 9e179da4 | the probe, with 1,700 vessels, seed 9405: a division, and 5 faults | 13 to 297 | | only deadlines, after the kill of all. **Its tally was not finished:** see below |
| 165 | 9e179da4 | `faults --seed 9406 --faults 12 --leaders` on `faults+incidents` | 273 to 297 | 117,012 | nothing. The worst picture took 0.7 s |
| 166 | 9e179da4 | `check --one-export` on `strait` with 1,700, seed 9407: one killed, one frozen, all killed | 131 to 284 | 2,443,714 | **failed:** finals dropped a vessel in 2 of 254,684 vessel-seconds. See below. Deadlines were missed only when all were killed |
| 167 | 66c8f7de | the probe, with 1,700 vessels, seed 9408: 5 faults | 58 to 258 | 3,630,668 | nothing that the probe checks. Deadlines were not read |
| 168 | 66c8f7de | `faults --seed 9409 --faults 3 --sectors --nodes 9` on `borders`, with 60 | 32 to 47 | 278,592 | only the lost sectors' deadlines. Only counted: one id of revision 0 changed without `was`, and 2 of 5 crossings, both flagged |

**Run 166** dropped a dark boat from the second to the seventh second of its track, 67 m from a ship, before any fault. `fuse` does the same offline, at 4f62cb78 too. We take it for [K-12](bugs/K-12-finals-drop-a-vessel.md).

**Run 164's export was slow,** and was stopped after 13 minutes with 215 of 375 s read. Five seconds of one of five regions took 4 to 10 s, even at a load under 50. Run 167's one region gave 275 s in 70. That was not traced.

**The probe** was a script beside `coastpic load --tally`, and is not kept. It killed and froze leaders, killed all the nodes, and in runs 162 and 164 emptied a disk. Every node had spill files open from before the first fault.
Three more sites sent scans in two parts, and again after 20 to 110 s to any node: half the reports unchanged, half with one figure changed in its last bit, and one new label.
It also read every node's compact stream, asked each for views 2 to 120 s old, and asked for the same explanation at ages of 1.5 to 90 s. Its own sites' reports were left out of the tally.

| | run 162 | run 164 | run 167 | wrong |
| --- | --- | --- | --- | --- |
| old reports that were sent again and judged | 9,464 | 9,019 | 5,486 | 0 |
| their scans; those after a restart or the division | 728; 605 | 695; 464 | 422; 315 | |
| scans that had no answer, or were still waiting as the probe ended | 154 | 135 | 128 | |
| frames compared between nodes, live and past | 870 | 4,907 | 832 | 0 |
| whole explanations compared between nodes and ages | 263 | 206 | 345 | 0 |
| explanations answered; of those, lacking inputs | 580; **144** | 308; 0 | 477; 0 | |
| explanations that got 503; that got no answer | 57; 121 | 53; 62 | 14; 24 | |

**Simulated runs.** Seeds 120000 to 120059 at 72aad12b, and 121000 to 121109 and 122000 to 122129 at 9e179da4, make 300. All but one passed, and none broke the two rows that are only shown.
**Seed 122095 broke *the uncertainty is consistent*:** 97.95% of revision 0 and 97.13% of the finals were inside the 99% ellipse, with an ANEES of 0.54 and 0.51.
Its worst track is a beacon that one receiver hears, where the oracle has the same error. It fails at 4f62cb78 too, with 97.99%, so we take it for [K-50](bugs/K-50-quiet-coasts-miss-alone.md). The limit is unchanged.

## From run 151: the catalogue, the directory, the register and overtaking

They shared five cores, but for the full coast. *Load* is the whole machine's, of 32 cores. Each ran once, unless it says so. Disks were in memory, but for those of runs 151 and 158.
**No acknowledged report was lost, and none counted twice.**

| run | commit | case | load | reports examined | what was broken |
| --- | --- | --- | --- | --- | --- |
| 151 | b180d3aa | `faults --seed 9302 --faults 24` | 75 to 460 | 236,010 | only deadlines: a picture took 18.5 s with no fault. From its third minute, 19 more nodes shared its cores |
| 152 | b180d3aa | `faults --seed 9303 --faults 7 --divide --nodes 5` on `borders+incidents`, with 120 in the strait | 75 to 460 | 351,217 | **failed** after three faults, from when those nodes started. A node was not ready in 90 s, pictures stopped for 115 s, and one second had no revision 0. **119 finals did not equal the recomputation:** see below. Only counted: 2 of 9 crossings, both flagged |
| 153 | b180d3aa | `faults --seed 9301 --faults 4 --scenario coast --seconds 140` | 75 to 460 | 13,859,116 | **failed:** after overlapping faults in its first 15 s, **no console got a picture for the remaining 110 s,** and the replicas caught up after six minutes. No act was confirmed, so that row examined nothing. Only counted: 106 gaps |
| 154 | 28847570 | `check` on that coast of 152, 9304, on five nodes with round trips of 20 to 40 ms: one killed, one emptied, one frozen, and all killed for 12 s | 70 to 115 | 457,386 | nothing. Pictures were late only in the 15 s of the outage, and no final said `unheard` |
| 155 | 446a3c37 | as 152 again, after the fixes below | 50 to 220 | 636,420 | only deadlines |
| 156 | 446a3c37 | `faults --seed 9305 --faults 5 --outages --plain-clients 2s` on that coast, with three nodes | 55 to 170 | 467,472 | only counted: [five doubles with no flag](bugs/S-72-doubled-after-an-outage.md), and one id of revision 0 that changed without `was` as an outage ended. In the finals, 8 of 15 crossings were not shown once throughout; the five named went missing within an outage |
| 157 | 3c10f055 | as 153 again, on 24 cores | 25 to 30 | 5,156,250 | only deadlines: the worst picture took 1.5 s with no fault, and 8.5 s under overlapping ones. Only counted: 30 gaps |
| 158 | fc0bcb11 | `faults --seed 9307 --faults 16` | 20 to 70 | 73,224 | nothing. The worst picture took 0.7 s |
| 159 | fc0bcb11 | `faults --seed 9306 --faults 6 --scenario coast --seconds 140`, on 24 shared cores | 20 to 70 | 18,156,135 | only deadlines, but badly. After a kill of all and a power cut of all, **one node took 88 s to catch up,** and the log hurried. With no fault under way, 41 seconds were skipped, a picture took 8 s, and 10,306 timely reports were not accepted. History did not say in time whether it had 714 pictures. Only counted: 94 gaps |

- **Run 152's finals.** For the five that the report names, the checker had made no final at all. It reads mail only to the end of the load, and that sector was back only just before then. So they probably still waited for mail. We did not prove that, nor look at the other 114.
- **Run 153 is not traced.** Its nodes got about 1.3 cores each, and `fuse` needs 2.2 for that coast. That commit could also deadlock after two outages close together, which a3d95edb mended.

### By hand

Four sites sent a scan a second to real nodes. After each step, every node's export was held against the acknowledgements, a sample of its old pictures against those served, and its zones, notes, sites and tokens against what had been confirmed.

| case | result |
| --- | --- |
| One, two or all nodes killed within 1.5 s of a stretch's close, seven times; then each disk emptied as soon as the last was ready | kept |
| A division, a backup and a kill of all at once; two restores, one killed as it started | kept, with acts from the backup's last second |
| `admit` on a lone old disk; each kind of act again; the missing node returns | **broken:** its given-up release undid a later quarantine, and its quarantine a later release. Mended in b287e393, and kept when repeated |
| A bit flipped in a running node's `directory.json.gz`; that file deleted on another | **broken:** backups failed until a restart, though two sources were whole. With no file, one succeeded with no credentials or acts. Mended in 446a3c37, and kept when repeated |
| A stretch damaged on two nodes; every `catalogue` damaged; a stretch deleted on all, and put back from a backup | kept. Exports of the deleted time got 503 meanwhile |
| Seven nodes: a sector down, then the directory; three moves; seven writes with one `If-Match` | kept. We then emptied two of the logbook's three disks by mistake, so a node was not ready and `drain` waited |
| All killed for 20 s, and one sector started without its neighbour | a live picture after 1.9 s, with every id |
| A retention of a minute: a node emptied, one away until all that it had expired, and a restore | kept |
| 6,400 changes of zones with a node away, so three trims of the directory; a division and a restore | kept |
| From c3c00e42: killed three times as it converted; with one node away and one stale; from its backup | kept. One export got 503 in the seconds after `/readyz` |
| A division, and that upgrade, at the turn of an hour, with kills, emptied disks and a restore | kept, and trails had no gaps |

## From run 136: snapshots, watermarks and calls

Unless it says `faults`, each is `coastpic check` on secured nodes in three groups, with round trips of 20, 30 and 40 ms between those. Each ran once.
They shared five cores with other work, but for the full coast. *Load* is the whole machine's, of 32 cores, so most timings say little.
**In those that examined reports, none that was acknowledged was lost, and none counted twice.**

| run | commit | case | load | reports examined | what was broken |
| --- | --- | --- | --- | --- | --- |
| 136, 137 | 4d6f5c69, 5017d755 | as 138, and the full coast | 150 | - | **void:** a wrong path in our script, so no load ran |
| 138 | 5017d755 | `borders` on nine nodes, 8101: a sector killed, one cut off, one frozen, and all rebooted | 150 to 490 | 358,330 | **failed:** nine holes in trails, which had no `gaps` yet, and no revision 0 for the second of a kill. Only counted: an id in revision 0, two shared labels, and 3 of 11 crossings doubled for 5 to 7 s |
| 139 | 5017d755 | three sectors, 8104: c3c00e42 killed under load, and the new program killed after 5 and 14 s | 250 to 350 | 230,576 | `/changes` dated the new rules 23 s too early, so 80 stored pictures were called wrong. No id was lost |
| 140 | 71a92a1d | three sectors, 8105: a rolling upgrade to other rules, with all killed in the middle, and again as the kept program ran | 160 to 470 | 224,379 | one sector had no leader for 5 s after the first node's restart, with every node up. Not traced |
| 141 | 71a92a1d | `faults --seed 8106 --faults 20` | 170 | - | **void:** run 140's mount namespace held the volumes, so they did not come back from a power cut |
| 142 | 71a92a1d | `small+real+incidents`, 8107: c3c00e42 stopped, all rebooted during the conversion, and then a disk emptied | 100 to 220 | 178,851 | **failed:** one id changed without `was` across the step, and two more were only counted. Pictures paused for 10.4 s |
| 143 | 71a92a1d | as 140, 8108, with no kill | 50 | 200,109 | one final took 12.1 s. The worst picture took 1.8 s |
| 144 | 71a92a1d | `load` on `fifty`, 8109, with two clients: see below | 50 | - | - |
| 145 | 01278bb3 | as 141 | 70 to 280 | 157,505 | nothing. Under a single fault the worst picture took 0.85 s |
| 146 | 01278bb3 | `faults --seed 8111 --faults 5 --sectors --nodes 6` on `borders+incidents`, with 120 in the strait | 70 to 280 | 505,079 | only counted: 5 of 9 crossings were not shown once. All were flagged, but for **one vessel that revision 0 lacked for 2 s,** 3 s after its sector thawed. Three faults made **other sectors' pictures late,** up to 3.7 s. Neither is traced |
| 147 | 01278bb3 | by hand, with two sectors and no delay: 28 calls, a merge, its undo and a trail, through two kills of all and an emptied disk. Then every disk emptied | 230 | - | nothing. Each call was listed once, within 1.1 s of its answer, and the empty nodes founded nothing |
| 148 | 01278bb3 | `make outages` on `fifty`, with one core a node and no delay | 200 | - | nothing. Pictures were late for 25 s after the last outage |
| 149 | 395d480e | the full coast, 8114: a leader killed, one gone dark, and all rebooted for 8 s | 55 to 100 | - | 9.7 million reports were accepted, and **the audit had not ended** when this was written. Picture p99 was 2.3 s before any fault. A node was ready 43 s after the reboot |
| 150 | 395d480e | the full coast, 8115: c3c00e42 killed, and the new program killed as it converted | 55 to 90 | - | **not audited,** for want of scratch space. The conversion took 24 s, **no report was accepted for about 35 s,** and no node was ready 60 s after the kill. Before it, c3c00e42's picture p99 was 0.6 to 1 s, with 40 consoles where run 149 had 400 |

In a step from c3c00e42, the checker also calls that program's finals wrong, since it recomputes them with its own rules.

- **The crossings.** Those of run 138 were doubles just after a sector's outage. The checker did not tell a flagged double from a silent one, and now counts them apart.
- **`unheard` says little after a fault.** 1,116 of 1,220 finals had it in run 138, and 427 of 729 after the plain rolling upgrade of run 143. It lasts 451 s, in every region.
- **On the simulated cluster** we found [S-71](bugs/S-71-unheard-after-short-outages.md), which is fixed, and [S-70](bugs/S-70-pictures-wait-for-a-neighbour.md), which was fixed later.
- **A quarantined site's calls** were answered like any other's. We kept the rule, since a quarantine must be able to stop a flood of false calls. The answer now says `calls_refused`.

In run 144, half of the sites used each client, 100 ms from the nodes. The leader went dark, the next was frozen, all were frozen for 12 s, and then all got 15% of their time for 20 s.

| client | timely reports refused | failovers | attempts answered `retry` |
| --- | --- | --- | --- |
| c3c00e42's | 4.4% | 392 | 15.6% |
| the new one | 4.1% | 51 | 3.2% |

## Runs 1 to 135

Each of runs 65 to 89 is `coastpic faults --clusters 1` of 06d0ced with these flags, run once. Every node was its own process, and shared the run's cores with the checker: 4, unless it says otherwise.
The machine's load was up to 88 on 32 cores, and its host withheld up to 23% of the time: 1% in run 65, and 6% in run 80. **No acknowledged report was lost, and none counted twice.**
Deadlines that were missed without a majority or under two faults at once are not listed: none is promised there.

| run | flags | faults | reports acknowledged | what was broken |
| --- | --- | --- | --- | --- |
| 65 | `--seed 3001 --faults 8 --scenario coast`, on 14 cores | 9 | 13,340,595 | a revision took 3.7 s. Only counted: 37 gaps in finals |
| 66 | `--seed 3131 --faults 5 --sectors --scenario borders --nodes 9`, on 8 cores | 5 | 1,658,134 | **failed:** one id changed without `was`. Only counted: 360 gaps |
| 67 | `--seed 3181 --faults 4 --outages --scenario bay+attacked` | 4 | 1,041,082 | only counted: two ids in revision 0, and a gap |
| 68 | as 66, with `--seed 2931`, on 4 cores | 5 | 1,619,905 | **failed:** one id changed without `was`. Only counted: 2,904 gaps |
| 69 | `--seed 4141 --faults 10 --divide --nodes 5` | 10 | 224,210 | nothing |
| 70 | `--seed 4101 --faults 30 --clusters 3` | 90 | 418,186 | a picture took 5.5 s, and revisions 6.3 and 2.3 s |
| 71 | `--seed 4171 --faults 25 --leaders --scenario bay+mixed` | 25 | 1,134,319 | nothing |
| 72 | `--seed 4121 --faults 25 --nodes 5 --replicas 5` | 25 | 98,902 | nothing |
| 73 | `--seed 4161 --faults 25 --scenario demo --plain-clients 2s` | 25 | 518,815 | only counted: one id |
| 74 | `--seed 4151 --faults 12 --nodes 5` | 12 | 127,040 | nothing |
| 75 | `--seed 4191 --faults 20 --scenario echo` | 21 | 605,489 | only counted: a gap |
| 76 | `--seed 4111 --faults 5 --outages --plain-clients 2s` | 5 | 165,106 | nothing |
| 77 | `--seed 4182 --faults 5 --outages --scenario harbour+real+incidents` | 5 | 338,375 | only counted: five ids, and 38 gaps |
| 78 | `make operations OPERATIONS=18 OPERATIONS_SEED=4100` | 18 | - | nothing |
| 79 | by hand: three small clusters of `coastpic up`, with kills, freezes and emptied disks | - | 20,246 | nothing |
| 80 | `coastpic check --scenario coast --seed 4181 --hard`, with 3 cores a node and outages of 4 to 8 s every 25 s | 10 | 20,572,278 | **failed:** no recovery under load. The rows on acts and alerts examined nothing. Only counted: an id, and 27 gaps |
| 81 | at 7451edc, `--seed 4201 --faults 30 --clusters 3`, on 5 cores | 93 | 427,580 | revisions took 5.7 and 2.1 s |
| 82 | at 7451edc, `--seed 4241 --faults 8 --divide --nodes 5`, on 5 cores | 8 | 245,648 | nothing |
| 83 | at 7451edc, `--seed 4281 --faults 4 --outages --scenario bay+mixed` | 4 | 1,031,684 | nothing |
| 84 | at 45ea5e4, as 67 | 4 | 1,042,584 | only counted: 15 ids in revision 0, and a gap |
| 85 | at 45ea5e4, `--seed 4301 --faults 10 --divide --nodes 5` | 10 | 226,759 | nothing |
| 86 | at 45ea5e4, `--seed 4302 --faults 25 --scenario demo --plain-clients 2s` | 25 | 391,257 | a second was skipped under one partition |
| 87 | at 45ea5e4, `--seed 4303 --faults 5 --outages --scenario bay --plain-clients 2s` | 5 | 1,453,133 | only counted: an id, and four gaps |
| 88 | at 45ea5e4, `--seed 4304 --faults 25 --leaders --scenario bay+mixed` | 25 | 1,163,796 | **failed,** by a fault of the checker: it did not export the last scan, which history has ([H-34](bugs/H-34-checker-missed-the-last-scan.md)) |
| 89 | at 45ea5e4, `--seed 4305 --faults 5 --outages --scenario harbour` | 5 | 473,191 | **failed:** four ids changed without `was` ([S-34](bugs/S-34-ids-in-a-short-outage.md)). Only counted: ten ids, and 49 gaps |

Runs 90 to 116 are of 9da2dda, under light loads. They shared 8 cores, several at a time, and the machine's load was up to 183. **No acknowledged report was lost, and none counted twice.** The last seconds before run 101's restore were not checked.
Runs 90 to 97 are `coastpic faults --clusters 1`. *Three sectors* is `borders` with 120 vessels in the strait, 50 outside it, and a loop that multiplies.

| run | flags | faults | reports acknowledged | what was broken |
| --- | --- | --- | --- | --- |
| 90 | `--seed 5001 --faults 5 --outages --scenario loop-3-of-4` | 5 | 61,509 | only counted: four ids in revision 0 |
| 91 | `--seed 5002 --faults 8 --divide --nodes 5` | 8 | 205,265 | nothing |
| 92 | `--seed 5003 --faults 25 --plain-clients 2s` | 25 | 124,543 | nothing |
| 93 | `--seed 5004 --faults 20 --nodes 5 --replicas 5` | 20 | 101,560 | a picture took 3.2 s, and revisions 3.6 and 2.5 s |
| 94 | `--seed 5005 --faults 4 --sectors --nodes 9`, on three sectors | 4 | 307,334 | **failed:** four revisions listed an older report, and three broadcasts were never shown. Only counted: an id, and 472 gaps |
| 95 | as 94 | 4 | 309,846 | **failed** in the same two ways |
| 96 | as 94, with `--calm` and no fault | 0 | 329,269 | **failed:** the same four revisions |
| 97 | as 96, with no borders, on three nodes | 0 | 328,786 | nothing |

Runs 98 to 113 used a second checker, which shares no code with the first and is not in this repository. Its sites post the simulator's scans as JSON over HTTPS, and repeat and alter some.
It scores the first 10 s after each fault apart, and excuses nothing. Its faults are kills, freezes, cut links, and empty, old and damaged disks, alone and in outages. There are three nodes, unless it says otherwise.

| run | scenario, seed, and further faults | faults | reports acknowledged | what was broken |
| --- | --- | --- | --- | --- |
| 98 | `faults`, 5020 | 5 | 104,848 | nothing |
| 99 | `loop-3-of-4`, 5021; outages of up to 45 s | 10 | 121,805 | an id gave another vessel's note; seven ids changed |
| 100 | three sectors on five nodes, 5022; a quarantine, and slow links | 17 | 636,836 | six second alerts and unready followers over the slow links; a quarantine took 2 s more in one sector |
| 101 | `loop-3-of-3`, 5023; an upgrade from 46b7790 by a kill, a skip and a restore | 3 | 79,218 | three ids |
| 102 | `random`, 503114; an outage of 24 s | 1 | 711,254 | nothing. Offline, a like outage put a ship's MMSI on a dark vessel 3 km away |
| 103 | three sectors, 5025; a rolling upgrade from 46b7790, and a skip | 7 | 452,494 | nothing |
| 104 | `loop-3-of-4`, 5021; three outages | 3 | 59,547 | two lost vessels were answered as others |
| 105 | `small+real+incidents`, 5029, with five replicas | 11 | 342,652 | 12 ids; seven lost ids were answered as others, which may include merges |
| 106 | `faults` with a loop and a wrong bearing, 5030, on five nodes; two divisions | 9 | 256,095 | two trails had points of revision 0 |
| 107 | `faults`, 5026 and 5027; links of 300 ms. A third run never began, as a port was taken | 5 | 283,010 | a follower stayed unready, three times of three |
| 108 | 80 vessels of which six spoof, and two radars, 5043; all killed for 148 s | 1 | 41,162 | **failed:** an ANEES of 1,408 and 20 gross errors in the next 10 s; eight ids |
| 109 | as 108, but one node killed for 2 s | 1 | 81,098 | nothing |
| 110 | as 108 with four radars, 5044; two killed for 148 s | 1 | 44,867 | **failed:** an ANEES of 423, and 16 gross errors; ten ids |
| 111 | 80 vessels, 5042; a radar's range goes wrong during an outage of 58 s | 1 | 45,036 | an ANEES of 1.2 in the next 10 s, and 1.6 in the finals; two ids |
| 112 | as 111, but a receiver's tracker hangs | 1 | 45,036 | an ANEES of 2.4, and 1.2 in the finals |
| 113 | `loop-3-of-6`, 5033; all killed for 148 s | 1 | 70,307 | one id, and one lost id |
| 114 | by hand: a broadcast that has leapt, and a ship that has switched off, through outages of 0, 40 and 120 s | - | - | **failed** at 120 s, three times of three |
| 115 | by hand: merges that are undone, a note on each vessel, and then the loss of one | - | - | **failed** four times; kept without a merge, or if one was undone over a minute before |
| 116 | by hand: flags, `up`, retention, the agent, a feed, revoking, backups and `fuse`. Offline: `drill` on `bay+real+incidents` with 5061, and `score` with 5062 | - | - | see C9, C41, D40, D49 and D65 |

Runs 117 to 130 are of 667c994, and the later ones of 4718389. They shared 12 cores. **No acknowledged report was lost, and none counted twice.**
Runs 117 to 126 ran all at once, which was far more than the cores could carry: the machine's load reached 353. Run 128 had the cores alone while its sites reported, and runs 129 and 130 shared them with its audit.
The whole machine stood still, or its clock leapt, five times: for 42 s in run 128 and 37 s in its audit, for 23 s in runs 129, 132, 134 and 135, and for 12 and 125 s in runs 133 to 135. Three more runs were stopped within seconds, to leave that audit the cores.
Those with flags are `coastpic faults --clusters 1`. Those that name an earlier run of the second checker repeat it.

| run | flags, or case | faults | reports acknowledged | what was broken |
| --- | --- | --- | --- | --- |
| 117 | `--seed 6001 --faults 4 --outages --scenario small+real+incidents` | 4 | 215,243 | **failed:** a distress alert lay 3 km from its beacon ([W-56](bugs/W-56-distress-alert-in-the-wrong-place.md)). Only counted: five ids in revision 0, and 40 gaps |
| 118 | `--seed 6002 --faults 8 --divide --nodes 5` | 8 | 253,258 | pictures took up to 12.6 s. Only counted: a shared label |
| 119 | as 96 | 0 | 41,255 | **failed:** pictures took up to 115 s, and two nodes were not ready 90 s after the load. Only counted: 63 shared labels, and a crossing |
| 120 | as 94 | - | - | **did not finish** in seven minutes, and was stopped |
| 121 | as 108 | 1 | 41,058 | eight ids, and two lost ids. The ANEES was 0.38 in the next 10 s, with no gross error |
| 122 | as 110 | 1 | 44,706 | nine ids. The ANEES was 0.35, with no gross error |
| 123 | as 111 | 1 | 44,606 | nothing. The ANEES was 0.37 |
| 124 | as 112 | 1 | 44,490 | nothing, but a node could not start for 5 s, as its port was taken. The ANEES was 0.34 |
| 125 | as 104 | 3 | 56,996 | three lost ids were answered as others. A node could not start for 19 s, as its port was taken |
| 126 | by hand: the cases of runs 114 (at 120 s) and 115, and flags, the agent, a feed, revoking, backups and `fuse`. One was begun again, as a port was taken | - | - | only C9, as before |
| 127 | by hand: a receiver's label passes from a beacon to a ship 3 km away, and the call comes 3 s late | - | - | **failed** twice of twice (W-56). Kept with a fresh label, or a call on time |
| 128 | `--seed 6003 --faults 8 --scenario coast` | 8 | 18,458,337 | **failed:** 3,049 accepted reports were also refused, a node gave no answer in 90 s to five requests for history, and two ids changed without `was`. Pictures took up to 92 s. Only counted: 184 gaps |
| 129 | as 96 | 0 | 320,428 | pictures took up to 25 s, with a standstill of 23 s. Only counted: 23 shared labels |
| 130 | `--seed 6005 --faults 16 --leaders` | 16 | 107,613 | nothing |
| 131 | as 127 | - | - | nothing |
| 132 | as 107, with 5027 | 2 | 112,222 | one 404 for a final: see C41 |
| 133 | by hand: history and limits at a division, labels exchanged as the coast file changes, and false broadcasts that fall silent for up to 45 s | - | - | nothing |
| 134 | second checker: `loop-3-of-3`, 6006; a rolling upgrade from 46b7790, and a quarantine | 10 | 58,699 | ten seconds had no revision 0, and two scans were not accepted, at the standstills. Two ids, just before and in the upgrade |
| 135 | as 94, with `--seed 6004` | 4 | 338,476 | **failed,** at the standstills in every example that it names: 237 accepted reports were also refused, 7,006 verdicts were not deserved, and one second had no revision 0. Only counted: 237 gaps, 72 shared labels, 7 of 11 crossings in the finals, and 149 late pictures of other sectors |

### What was traced

| run | what happened |
| --- | --- |
| 80 | Pictures were late before any fault, so history gave way, and no stretch was closed for 390 s. Each restart read the log from the load's start, and from the fifth on the next outage came first. Almost nothing was accepted in the last two minutes, and a node took 4,798 MiB. The nodes were current 131 s after the last outage, once the load had ended ([P-5](bugs/P-5-deadlines-need-cores.md)) |
| 66, 68 | A frozen sector gave way to its neighbour, whose `was` had the id 1 or 2 s later ([S-25](bugs/S-25-stalled-mail.md)). Nearly all gaps were of tracks under 5 s old at the first kill, or that had coasted their 10 s in an outage |
| 73 | Two moored boats 14 m apart were shown as one for 6 s, with no `was`, and then each had its id again. `fuse` does the same with no fault |
| 94 to 96 | A camera's label paused, and came back 15 km away in another sector's waters. Revisions between 0 and the final still listed its earlier report. The three broadcasts lay in a neighbouring sector while that was dead (S-25). The check did not allow for that, and now does |
| 108, 110, 114 | A silent site's strands are dropped after 90 s, and with them a broadcast's leap and a dark ship's MMSI. Only the id comes back. Radars caught the spoofers anew in 8 to 20 s. Beyond radar cover, one stayed 1 km off with a sigma of 8 m |
| 99, 104, 115 | A vessel that leaves the picture is joined to any track whose `was` still lists its id, though the two have been shown side by side since. A former id of one vessel also goes before a lost vessel's own |
| 107 | A replica becomes current only within 700 ms of the log, which a follower cannot reach over such links |
| 117, 127 | A call was given the place of the track that had its label, however far off, and in a hurry an alert that a track had raised took in the later calls |
| 119 | Both nodes served, but their history ended before their log began. Why that lasted is not traced |
| 125 | Two of the three ids were of close vessels, flagged `ambiguous`, whose tracks ran together as the sites fell silent |
| 128 | The five refusals that the report names came 129.5 s after their scan, when [a repeat may be called `late`](../docs/promises.md). The checker does not allow for that. The other refusals were not looked at. History was minutes behind ([P-5](bugs/P-5-deadlines-need-cores.md)) |
| 135 | The refusals that the report names came 208 s after their scan. The undeserved verdicts that it names were of a scan from within a standstill, which the log stamped before its clock had followed the leap. The rest were not looked at |

The other counted ids and gaps are not traced.

### Earlier runs

None of runs 1 to 64 that finished lost an acknowledged report. The history of `docs/promise-list.md` has each one.
With up to 40% of the time withheld, several did not finish, and seven did not recover. Five of those were held up by the fault runs' own proxy ([P-7](bugs/P-7-handshakes-time-out.md)).
Runs 65 to 68 repeat the four that failed at aabb038.

### Each promise after run 135

The ids are those of [the list](promise-list.md). A dash means that no run tried it. Bugs are called open as they were then, so see [bugs](bugs) for today's state.

| id | seen | commit | bugs |
| --- | --- | --- | --- |
| B1 | kept | 667c994 | L-10, L-12 |
| B2 | kept | 667c994 | L-1, L-4, L-6 |
| B3 | kept | 667c994 | S-1 |
| B4 | kept | 667c994 | S-17 |
| B5 | kept | 667c994 | **open:** H-12; fixed: S-12 |
| B6 | kept | 667c994 | - |
| B7 | kept: 0.95 s at worst. **Missed** by 0.5 s under the hard load, in run 80 | 06d0ced | - |
| B8 | kept in run 130. **Missed** by 2.3 s after an emptied disk of the full coast (run 128), and on full cores (run 118) | 667c994 | **open:** P-5 |
| B9 | kept, also in the case that broke it (run 129) | 667c994 | S-2, S-3, S-20, S-24, S-43, S-44, S-45 |
| B10 | **broken** by the machine's clock in run 135: after a standstill, reports that were sent 21.8 s late were accepted, as the log's clock had not yet followed. The row also **failed** in runs 128 and 135 on repeats that were over two minutes old. Kept in the rest | 4718389 | - |
| B11 | kept, also in the four cases that broke it after outages: an ANEES of 0.4 at most in the next 10 s (runs 121 to 124) | 667c994 | **open:** T-8, T-27, T-43, T-44, T-50; fixed: T-1, T-2, T-3, T-4, T-5, T-6, T-7, T-9, T-10, T-11, T-13, T-15, T-16, T-17, T-18, T-19, T-20, T-24, T-25, T-31, T-35, T-40, T-41, T-45, T-47, T-48, T-49 |
| B12 | kept, under faults too | 667c994 | - |
| B13 | kept with loops that multiply, also in the first 10 s after outages: an ANEES of 0.1 at most in run 125 | 667c994 | **open:** T-44; fixed: T-1, T-19, T-25 |
| B14 | kept with no fault, in run 65 | 06d0ced | - |
| B15 | **missed** in run 128, on 12 cores, with faults and a machine that stood still for 42 s. Kept at 06d0ced in run 65, which is under two minutes long | 667c994 | **open:** P-5; fixed: P-2 |
| U1 | kept, also when a majority stays dead for 148 s, but for ids: see C7 | 667c994 | **open:** S-32, S-34, T-50; fixed: T-45, T-46 |
| U2 | kept | 667c994 | S-11 |
| U3 | kept | 4718389 | - |
| U4 | kept | 4718389 | H-7 |
| U5 | kept for a copy of the files, also across an outage | 4718389 | L-4 |
| U6 | kept for reports, acts and notes | 667c994 | **open:** H-33, H-36, L-26, W-24; fixed: H-1, H-2, H-4, H-24, L-1, L-2, L-23, S-37, W-9, W-12, W-37, W-42 |
| U7 | **broken** on full cores: two nodes stayed unready in run 119, and one gave no history in time in run 128. Also in [run 80](#what-was-traced), at 06d0ced. Kept in the rest | 667c994 | **open:** P-5; fixed: L-18, P-2, P-9, P-10 |
| U8 | kept for a few damaged files | 4718389 | H-15 |
| C1 | kept, the status too, but for run 135: see B10 | 4718389 | E-18 |
| C2 | kept | 667c994 | - |
| C3 | kept | 667c994 | S-18 |
| C4 | kept by the log's clock. See B10 | 4718389 | L-3, L-8 |
| C5 | kept | 06d0ced | E-17, E-18 |
| C6 | kept by the rows of safety. **Broken** in runs 119, 129 and 135, with full cores, standstills or a sector down: labels were shared in up to 38 final tracks | 4718389 | **open:** S-25, S-31; fixed: S-2, S-9, S-19, S-20, S-23, T-3, T-12, T-31, W-50 |
| C7 | **broken** after outages of 148 s, eight and nine times among 80 vessels (runs 121 and 122), and twice among 12,000 in run 128 | 667c994 | **open:** S-25, S-32, S-34, S-36, S-40, S-41, S-47; fixed: S-10, S-14, S-26, S-27, S-29, S-33, S-50, W-38, W-46, W-55 |
| C8 | kept, also in the case that broke it (run 129) | 667c994 | S-20, S-24, S-43, S-44 |
| C9 | kept for a broadcast that left its echo. **Broken** in one staged case: a track that two of three radars did not see had no flag after 85 s. They had reported no vessel near that place, so their silence [did not count](../docs/fusion.md#what-cannot-be-detected) | 667c994 | T-10, T-21 |
| C10 | kept | 667c994 | - |
| C11 | kept in run 130. **Missed** in runs 118, 128 and 129 | 667c994 | **open:** P-5 |
| C12 | none changed. On time in run 130, and **late** in runs 118, 128 and 129 | 667c994 | **open:** P-5, S-21; fixed: S-35, S-39, S-42 |
| C13 | **broken** after a lost majority, on full cores, and at standstills of the machine | 4718389 | **open:** P-3; fixed: S-7 |
| C14 | kept | 667c994 | P-6 |
| C15 | kept | 667c994 | S-13, W-22 |
| C16 | kept in shorter runs | 667c994 | P-1, W-20 |
| C17 | kept | 06d0ced | P-1, W-14 |
| C18 | kept for bad lines | 667c994 | E-16, S-15, S-16 |
| C19 | kept for the checkers' requests | 667c994 | H-35, L-27, P-4, S-8, S-38 |
| C20 | kept, by that test | 9da2dda | - |
| C21 | kept, in divisions too | 667c994 | W-12 |
| C22 | kept | 667c994 | H-4, H-6, H-17, H-24 |
| C23 | kept on emptied disks | 06d0ced | H-7 |
| C24 | kept, also in the cases that broke it (runs 125 and 126), but see D71 | 667c994 | **open:** S-32, S-34, S-36, S-41, S-47; fixed: S-26, S-27, S-50, W-4, W-15, W-31, W-37, W-38, W-39, W-40, W-41, W-42, W-46, W-55 |
| C25 | kept; the case of run 106, where points just before a division were not of the final, was not repeated | 667c994 | H-21, H-37, S-46 |
| C26 | kept for a fast craft | 06d0ced | W-8, W-11 |
| C27 | kept for outages, and logged in a hurry (run 117) | 667c994 | H-37, S-7, S-35 |
| C28 | kept for a stopped site | 06d0ced | W-6, W-18 |
| C29 | kept | 667c994 | - |
| C30 | `cov` kept on `small+hulls`. `existence` was up to 64 points off in one band, for which there is no limit | 9da2dda | **open:** T-8 |
| C31 | kept after an outage of 120 s, and for `mmsi_conflict` | 667c994 | T-46 |
| C32 | kept: no sound one was | 667c994 | - |
| C33 | kept, for `convert` too | 667c994 | - |
| C34 | **broken:** the finals lacked tracks 40, 184 and 237 times in runs 117, 128 and 135, which had outages | 4718389 | S-28, S-45, T-12, T-22, T-32, T-34, W-50 |
| C35 | kept in a staged case | 667c994 | S-50, T-6, T-16, T-24, T-49 |
| C36 | kept for a slow reader, by that test | 9da2dda | A-24 |
| C37 | kept for one scan | 06d0ced | - |
| C38 | kept with bad lines; no silence tried | 667c994 | S-35 |
| C39 | kept | 9da2dda | - |
| C40 | kept for gzip and 4xx | 06d0ced | - |
| C41 | kept, but for one 404 in run 132: the final was asked for just after a standstill, before the log's clock had reached its second | 4718389 | H-35, H-37 |
| D1 | kept | 667c994 | - |
| D2 | kept in run 130. **Missed** on full cores (runs 118 and 119), and around the standstill in run 128 | 667c994 | - |
| D3 | kept for two at once | 9da2dda | L-9, L-11 |
| D4 | kept for one clock | 06d0ced | H-2, L-3, L-8 |
| D5 | kept | 667c994 | S-11 |
| D6 | kept | 4718389 | **open:** H-36; fixed: H-35, H-37, P-4 |
| D7 | kept, in divisions too | 667c994 | H-4, H-11, H-17, H-30 |
| D8 | kept on one node | 9da2dda | H-18 |
| D9 | kept for a retention of 90 s: nothing left the range early | 9da2dda | H-1, H-2, H-19, H-20 |
| D10 | kept for reports | 9da2dda | H-5, H-9, H-13, H-39, H-41, S-39 |
| D11 | kept for moves, divisions and upgrades | 9da2dda | H-6, H-8, S-1 |
| D12 | alerts and notes were kept from 46b7790 in run 134. One id changed during that upgrade, which may be a merge | 4718389 | **open:** S-21, S-36, S-40, S-41, W-24; fixed: S-10, S-30, S-45, W-5, W-10, W-13, W-47 |
| D13 | kept; not timed | 667c994 | **open:** L-26; fixed: A-2, A-4, A-6, A-7, A-23, A-26 |
| D14 | kept at small scale | 4a38de4 | **open:** A-25, E-9; fixed: A-9, A-10, A-11, A-12, A-13, A-22, E-8, E-10, H-16, S-6 |
| D15 | kept | 4a38de4 | A-1, A-8, A-14, A-22 |
| D16 | **broken** in run 80, at 06d0ced. In run 128, nine seconds had no revision 0 | 667c994 | **open:** P-3 |
| D17 | kept: within 3.1 s | 9da2dda | - |
| D18 | kept; no flood | 06d0ced | A-15, A-17 |
| D19 | **broken** at 667c994, in runs 117 and 127: the alert lay 3 km from the beacon. Kept since the fix, in runs 131 and 132 | 4718389 | W-1, W-2, W-14, W-56 |
| D20 | kept: merges and splits outlasted an outage of 120 s, and each vessel was itself after an undo | 667c994 | **open:** S-47; fixed: W-3, W-5, W-25, W-26, W-38, W-50, W-55 |
| D21 | a sound export passed | 06d0ced | A-3, H-10, H-29, H-38 |
| D22 | kept in one sector (run 134). With three, one showed the site for 2 s more, after every node was killed (run 100, at 9da2dda) | 4718389 | L-27, S-1, S-5 |
| D23 | kept for stale pictures | 667c994 | E-13, E-20 |
| D24 | kept for a dead node, an outage and noise | 667c994 | E-1, E-2, E-3, E-4, E-5, E-14 |
| D25 | kept, by the console's tests in a browser | 4a38de4 | W-6 |
| D26 | kept, by those tests | 9da2dda | H-22 |
| D27 | **missed** for 149 of 489 pictures in run 135, in which the whole machine stood still three times. Kept in run 94, at 9da2dda | 4718389 | P-8 |
| D28 | kept | 667c994 | - |
| D29 | kept, for the sample that is read | 667c994 | - |
| D30 | kept, by that test | 9da2dda | - |
| D31 | kept | 06d0ced | - |
| D32 | sound ones passed, and a damaged one failed | 667c994 | H-23 |
| D33 | kept from 46b7790; history was not behind | 4718389 | **open:** H-33, only on disks that take nothing, or 150 s behind on bd2a8d3; H-36, only after ten minutes; fixed: H-37 |
| D34 | kept, by that test | 9da2dda | fixed: S-10 |
| D35 | - | - | S-12 |
| D36 | kept for limits, through restarts and a division | 4718389 | L-27, S-37, S-38 |
| D37 | kept | 667c994 | W-12, W-44 |
| D38 | kept, by that test | 9da2dda | - |
| D39 | kept for a feed, and for expiry | 667c994 | - |
| D40 | alerts outlasted restarts, and `ais_off` was open after an outage of 120 s. The drill **missed** its target for passes at 9da2dda: 68% of 80% | 667c994 | T-46, W-43, W-45, W-47, W-48 |
| D41 | kept, by those tests | 4a38de4 | - |
| D42 | kept, by those tests | 4a38de4 | - |
| D43 | kept for NMEA, as each node was killed in turn | 667c994 | - |
| D44 | kept when the fault began in an outage (runs 123 and 124) | 667c994 | **open:** T-36, T-50; fixed: T-2, T-4, T-15, T-17, T-18, T-20, T-33, T-47 |
| D45 | kept | 06d0ced | S-3 |
| D46 | kept | 667c994 | H-40 |
| D47 | **broken** at 4a38de4 (H-41). Kept since the fix, on the finder's script | 32e331c | H-41 |
| D48 | kept for reports | 06d0ced | L-7, L-10, L-18, L-24, L-27 |
| D49 | one seed of five scenarios: `small+hulls` **missed** five limits, none of them on honesty | 9da2dda | **open:** those of B11; fixed: T-11, T-21 |
| D50 | kept through outages of 120 and 148 s (runs 121, 122 and 126) | 667c994 | **open:** T-50; fixed: T-6, T-16, T-45, T-48 |
| D51 | kept for loops and for a broadcast, through outages. The rest was kept at 9da2dda | 667c994 | - |
| D52 | kept from 46b7790 | 9da2dda | **open:** S-4; fixed: H-15, H-41, S-10, S-39, W-9 |
| D53 | kept; `admit` not tried | 667c994 | H-35, L-17, L-18, L-23, S-23, S-37, S-39, S-46 |
| D54 | **broken** in run 135, with sectors down and standstills: of 11 crossings, 4 changed their ids, and 7 were not shown once throughout. Kept in runs 118 and 129 | 4718389 | **open:** S-25, S-31; fixed: S-9, S-23, W-46 |
| D55 | kept | 06d0ced | S-37, S-38 |
| D56 | kept for a flood of distress calls | 4a38de4 | - |
| D57 | kept for a foreign disk and a copied one | 06d0ced | **open:** H-28 |
| D58 | kept; none was interrupted | 06d0ced | - |
| D59 | - | - | P-2 |
| D60 | kept for a damaged stretch, and for another history | 667c994 | H-39 |
| D61 | **broken** at 4a38de4 (E-23). Kept since the fix, on the finder's script | add815d | E-15, E-20, E-23 |
| D62 | kept for `/readyz` and the metric | 06d0ced | - |
| D63 | **broken** after outages: see C7 | 667c994 | **open:** S-32, S-34; fixed: S-26, S-28 |
| D64 | kept | 4a38de4 | - |
| D65 | **missed** in the drill: 1.9 needless alerts, against 1 | 9da2dda | **open:** W-35; fixed: W-34 |
| D66 | kept for scans | 9da2dda | A-23 |
| D67 | no report was lost | 06d0ced | - |
| D68 | - | - | **open:** A-25, E-9 |
| D69 | kept through a kill in an outage, with a damaged scan; the spool was not filled | 667c994 | - |
| D70 | kept for a revoked token, and for one stalled reader of a small coast | 667c994 | - |
| D71 | kept for past notes, and after an undo. **Broken** in runs 121 and 125: two and three lost ids were answered as others, which may include merges | 667c994 | W-37, W-41, W-42, W-48 |
| D72 | kept for the Python example, with a node dead | 667c994 | - |
| D73 | kept with a sector frozen | 667c994 | A-23 |
| D74 | kept: every node became ready (run 132) | 4718389 | fixed: W-49, P-8, P-10 |
| D75 | kept, also over slow links in one sector. The case of run 100, with several, was **broken** at 9da2dda and was not repeated | 4718389 | fixed: W-49, W-2, W-30, W-36 |
| D76 | - | - | L-23, L-25 |
| D77 | kept on a new disk, for a visit of 45 s | 667c994 | H-21 |

## At 90af70c4

These were run by an author of some of the changes.

| run | result |
| --- | --- |
| `faults --scenario coast --faults 4 --seed 7411 --seconds 140`, on 24 cores | every row kept, over 5.5 million reports. One picture took 2.5 s with a clock ahead, and revisions were late under three faults. Finals dropped a vessel for a while 63 times |
| `faults --scenario borders+incidents --strait-vessels 120 --faults 6 --seed 7412` | every row and deadline kept. No crossing was examined |
| simulated seeds 61001 to 61080 | 77 passed, two failed, and one gave no result before it was cut off |

Neither failure has been traced, and neither has a marked test.

- **61016 breaks a row of safety,** in five repeats of five: live revisions list a report of ais-001, though a newer one was saved. It fails so at c1e47aeb too.
- **61078** has no revision 0 of one second in r03, under a division, in three repeats of five. One run at c1e47aeb passed.

## Simulated runs, from 7cafe838 to 242a3828

An author of some of the changes made 943 of the 2,000 runs that were wanted. About 15 repeat a seed. The first rows ran on work in progress, near the commit that is named.

| code | seeds from | runs | failed |
| --- | --- | --- | --- |
| after 7cafe838 | 70001 | 193 | 70191. Also 32 on the first form of the two strict rows, mostly for finals from before the cluster was founded |
| before af7f43b1 | 71001 | 259 | 70191, 71110, 71174, 71247 |
| af7f43b1 | 72001 | 216 | 72093, 72181 |
| before 838b069a | 74001 | 26 | none |
| 60cd33d9 | 75001 | 89 | 75053 |
| 242a3828 | 76001 | 160 | 76004, 76022 |

- **71110** is [H-230](bugs/H-230-a-new-half-denied-stored-pictures.md), and 72181 has its marks. **71174** is [S-231](bugs/S-231-a-stored-picture-had-another-order.md). Both are fixed.
- **72093** is [H-231](bugs/H-231-an-old-picture-was-denied-once.md), and **75053** is S-232.
- **70191, 71247, 76004 and 76022** have 97.9 to 98.3% inside the 99% ellipse, where 98.5 are asked. In the three that were read, the worst track is a beacon's, and the oracle has the same error.
  The last two fail at 2d66f941 too. The limit is unchanged.
- From the second row on, breaches of [the two strict rows](bugs/K-51-checks-that-could-not-fail.md) were shown, and are not counted as failures. At 242a3828 one run had any.
- Seeds 1 to 4, which CI runs, passed 20 times each.

### At 4a3069b0

Seeds 80000 to 80503 make 504 more simulated runs, and 1,447 in all. One failed: seed 80000 had 97.9% inside the 99% ellipse, with an ANEES of 0.49. Its worst track was one broadcast, where the oracle erred alike, so we take it for K-50.
Another 38 runs repeated seeds 75053 and 72093, and passed.

## At 7f7373cf

An independent check of clients' records made six runs on real nodes, with 35 faults. Its files were lost with its machine.

- All 108,591 acknowledged reports were kept, and 4,702 finals equalled `fuse --mail`.
- **Two rows broke, once each.** One final of 3,923 without `unheard` differed from plain `fuse`, during a power cut. One merge of 103 got 400, "one has 0 reports", around an outage.
- Seven light rolling upgrades, three from 18c5b366 and four from f74c4fe4, lost nothing. In one, two streamed versions had differing digests. They may have been stored pictures; that was not traced.

Simulated seeds from 99000 were cut off before 300 had run, and their count is lost. Seed 99017 had 97.8% inside the 99% ellipse, with an ANEES of 0.40. The oracle erred alike, so we take it for K-50.

## At b695ca21

- From a fresh clone, `make run` streamed live pictures of its three regions.
- **`make outages` failed,** as [K-25](../README.md#known-issues) says, on a machine with a load of up to 66. Its nodes stayed under 4 GiB, at 3,702 MiB. No picture was on time from second 16, which is before the first outage, and acknowledgements were late for 50 s after the last. Its second half did not run.

## At 0788bd47

The independent checker of clients' records ran again on the last change of the product: ten runs on real nodes, with 92 faults. Its author planted no errors in its new rows, and it judges no deadlines.

| row | examined | broken |
| --- | --- | --- |
| an acknowledged report is exported as it was sent | 559,832 | 0 |
| a version has one content | 250,883 | 0 |
| no stream goes back | 279,798 | 0 |
| a final equals `fuse --mail` | 9,045 | 0 |
| a vessel is within `bound_m` | 681,168 | 0 |
| a confirmed call has one alert | 23,909 | 0 |
| a caller has one open alert | 39,869 | 5, each with two (W-891) |
| a repeated key gets the first answer | 2,616 | 1 (W-890) |
| a replay of notes does not change | 3,475 | 6 (probably W-892) |
| a replay's note is on its vessel's id of then | 80,374 | 57: W-892, W-893, and four that were the checker's errors |
| a pair's vessel has its note | 254 | 5 (W-810) |

The other rows held.

## 300 simulated runs at 5f4a11e7

Seeds 910000 to 910299, with 20 faults each: 299 pass. In **910127,** two nodes gave one revision 0 as `stored`, without its sources. One repeat of 130 did so again.
There the second was a new half's first after its division, and was asked for 4 s later, amid faults. The replay began at the whole's checkpoint, never met the division, and took itself to be under other rules.
Probably it passed over a stretch of the whole that the half had yet to inherit. The answer says that it is `stored`, and its tracks were right, but it should have been a 503.
A first guess was a replay that ends while an earlier final waits for mail. A test made for that passed without any change.

**Mended since.** A replay searched for the whole's last stretch, found none, and only then asked whether that was still to be closed. If it had closed in between, the replay took it for lost. It now asks first.
`TestAReplayOfANewHalfNeverTakesTheLastStretchOfTheWholeForLost` closes the stretch at each question of the search in turn, and failed every time before. That this was the cause in 910127 is inferred from its trace's account above: the seed was not repeated.
