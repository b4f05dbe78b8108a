# Few alerts, each worth reading

**The problem.** Nobody could stand the watch. Three minutes of a worldwide AIS feed raised 206 alerts, ten minutes of the demo 106 for collision alone, and three minutes of `fleet` 769.
Meanwhile a ship of 300 m that ran down another got its alert 54 s after they had hit, since time was measured between centres. The drill measured between centres too, and could not see that.

**Outcome.** From `coastpic drill`. The tracker and the agent also changed between the two columns.

| | before | now |
| --- | --- | --- |
| `world-ais`: 10,276 vessels, 3.3 minutes | 206 | 35, [listed below](#the-real-recordings-alerts) |
| `solent-ais`: 91 vessels, 85 minutes | 8 | 2 |
| `demo`, ten minutes | 106 for collision; no rendezvous | 14 in all, one needless; every staged incident |
| `fleet`, three minutes | 769 (seed 1) | 4 a run (seeds 7 to 9, not tuned on) |
| `fleet-large`: 8,000 boats, two minutes | not run | 19, of which 4 are of wide passes: 1.2 in ten minutes for 500 vessels |
| warning before a ship of 200 to 350 m runs down another, ten draws | none | 40 to 45 s, before the look ahead gained 2 s for its proof |
| passes found of 1,182, and alerts in all: `harbour+real+incidents`, seeds 701 to 703 | 544; 3,852 | 558; 3,421 |
| the same of 279: `bay+real+incidents`, seed 704 | 183; 802 | 187; 714 |

**Still missed.**
- On `fleet`, 3 of those 12 alerts are of vessels that never came within 100 m. That is 3.7 in ten minutes for 500 vessels, where 2 are allowed. Seeds 4 to 6 gave 2.5. [Later](#wide-passes-in-a-fleet) it fell to 2.8, and it is [now within the limit](wide-passes.md).
- The harbour found 24 spoofers of 30, where it had found 25. It [now finds all](bugs/W-35-needless-spoof-alerts.md).
- The drill credits almost none of `fleet`'s own passes, where it credited 93%: one alert now stands for them.
- The ships of `bay` and `harbour` keep no lookout, so those coasts still raise hundreds of alerts. About 30% of those for collision are of passes wider than 100 m.

## Hulls
A hull is a line thickened to its beam. The distance between two is convex in time, so the first touch is found by halving. The drill has other arithmetic for the same shapes.
With the first rule for company, this took the harbour's seed 1 from 171 passes of 319 to 181.
Two ships that close at two knots raised nothing at all, since under 1.5 m/s counted as company. Ships over 50 m that will touch, and have been closing steadily, now need only 0.5 m/s.

| then, in turn | harbour: passes; wide alerts | bay, of 266 (183 before) |
| --- | --- | --- |
| no new caution under 15 s ahead; the rules for waters without radar | 180; 376 | 201; 259 |
| no alert for a pass predicted over 90 m outside the limit | 177; 341 | 200; 237 |
| 4 s of proof for a pass outside the limit, and 6 s in company | 169; 293 | 200; 199 |
| **2 s in place of those 4** | 172 | not run |

## Company and crowds
We first let vessels in company close at up to 2.5 m/s. That hid a real sheer at 2 m/s. A yaw differs from a sheer by its length, so company now asks 6 s of proof.

A crowd is a chain of squares of 700 m that each hold four small craft under way, with 30 in all. Its members carry its name for five minutes, so that a fleet which scatters keeps one alert. That took `fleet` from 769 to 6.
A craft that moves against its crowd gets an alert of its own. At first so did new radar tracks, whose speeds are wild among so many echoes: three seeds raised 27. Giving a dark track 30 s to settle, and counting stopped boats as members, left 10.
These numbers were chosen once, and not swept. A fleet thinner than 8 to the square kilometre is no crowd.

## Wide passes in a fleet
Seeds 1 to 16 of `fleet` had 17 alerts of passes wider than 100 m: 3.9 in ten minutes for 500 vessels. Eight were radars' tracks that step from boat to boat, against the crowd's course.
We guessed that they had one witness, and that rule changed nothing: two radars' strays pair up. But none had an existence over 0.91, so a dark track under 0.95 is now left to its crowd's alert.
Seeds 21 to 40, not tuned on, then give **2.8, which still misses**. Nearly all are ordinary traffic beside the fleet: a vessel turns away, or a dark one's pass is predicted outside the limit and is uncertain.
Sparing dark tracks under 15 s old saved one alert of 17, and was dropped. Raising nothing for a pass predicted over 40 m outside the limit, in place of 90 m, gives 1.5.
But the harbour then finds 542 close passes of 1,182 where it finds 564, and c3c00e42 found 544, so it stayed at 90 m. [wide-passes.md](wide-passes.md) found why.

## Real traffic
| `world-ais`, in turn | collision | spoof |
| --- | --- | --- |
| before | 72 | 116 |
| hulls; a track that rests on one message accuses nobody | 71 | 46 |
| the rules for waters without radar; a jump that is soon undone is forgotten | 4 | 40 |
| without radar, a position on the vessel's own wake is a late copy | 4 | 12 |
| parallel passes are routine only if over 20 m clear, not 10 | 10 | 12 |
| **over 10 m, but only under 11 m/s of closing speed** | 5 | 12 |

- Most collisions were barges that meet on a river, often with a fix a minute old. Two rules that were meant for radar made that worse: a wide ellipse did not lower the chance, and an overdue broadcast counted as dark.
  Neither now holds where no radar or camera follows the pair. **The cost:** two such vessels that pass 10 to 50 m apart on parallel courses raise nothing, unless a zone sets `collision_m`.
- Most spoofs were one message with wrong bits. We guessed that the rest would jump back, and few did: they were runs of messages up to three minutes late.

### The real recordings' alerts
These are model-labelled, from the messages alone. Two needless alerts in ten minutes for 500 vessels would allow 13 in `world-ais` and 3 in the Solent.

| recording | alerts | MMSIs | label, and why |
| --- | --- | --- | --- |
| world | 9 `distress` | 244660584, 244670292, 244700379, 237099700, 412020650, 412377280, 413036020, 413460450, 677512193 | calls: each sends status 14 |
| world | 7 `distress` | 244700191, 244700193, 239839000, 256931000, 372228000, 412755220, 636011805 | calls: each says that it is aground, and was not under way |
| world | 2 cautions | 244250751, 244690791 | calls, though probably set wrong: aground, and under way |
| world | 8 `spoof` | 000000123, 001193046, 111111111, 123456789, 222222222, 273000000, 412000000, 412123456 | true: a placeholder number, sent from several places |
| world | 2 `spoof` | 244645890, and EMPRESA | true: one number from places tens of kilometres apart |
| world | 2 `spoof` | the ships named A and TONG_LIN_JI_938 | not checked, so counted as needless |
| world | 5 `collision` | | needless: all in ports or a canal, and nothing says that they touched |
| Solent | 2 `collision` | 235070763 with 235061621; 247007000 with 235013375 | needless, likewise |

That is 7 and 2 needless. A watch that does not care about shared numbers would count 17 in `world-ais`.

## The demo's lookout
Each pilot tries courses and speeds every 4 s. Our first try took the others to sail straight, and made ships dodge into each other: 20 collision alerts, 11 of them wide.
Sharing each vessel's planned path, as by radio, and scoring where it points at each moment of a turn, left 3. Vessels that broadcast also keep out of the zone.

The staged rendezvous raised nothing because a third vessel drifted within 400 m of it. We tried allowing one bystander. That found no more in the drill and broke the rule for anchorages, so the demo now stages it elsewhere.
