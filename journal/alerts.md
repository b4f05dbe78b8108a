# Alerts, notes and zones as a function of the log

**Outcome.** The watch is a third chain of pure steps, after the live memory's. Its memory is in every checkpoint. At the full coast it
takes 3% of a node's processor time. **With 400 consoles asking for a full list of alerts it is 12%, and the limit is 10.**

**The problem.** Staged emergencies raised nothing, and each console had its own list of alarms, for its own view.

**Choices.** These were argued, and only the one chosen was built.

- *Detectors keep no timers.* Each says what is amiss now, and one table of conditions raises and ends alerts. We began with one
  delay for each kind. Spoofs needed several, by the strength of the evidence, so the detector now states the delay.
- *An alert about a broadcast is keyed by its MMSI.* Keyed by track, one shared MMSI raised an alert for each track, and again for each new id.
- *Zones, notes and acknowledgements are read off the list of acts.* Undoing strikes an act out, and "as it stood then" is the same fold
  stopped sooner. Three tables would each have needed their own history.
- *The past has no files of its own.* The book is bounded by counts, for each kind apart, since the simulated coast raises 40 collision alerts a second.
  What it has dropped is in an older checkpoint, which history already keeps, repairs and backs up. The price is larger checkpoints, and a recomputed
  second for each 8,192 alerts read.
- *Empty scans are now logged.* Otherwise a radar over an empty sea is as silent as a broken one.
- *Evidence is made through the public interface, as of a stated time.* So making it again gives the same bytes, and that is the check. A
  signature would have needed a key that outlives the nodes. On the demo, 97 s of the whole coast took 9 s to export and 6 s to check.

**What it costs.** These are CPU profiles of a node under `coastpic bench --scenario coast --cores-per-node 4`, on cores kept for the run.
That load's consoles read only pictures, which hid most of the cost. So we also sent one node its share of 400 real consoles' polls, 133 a second.
Nobody acknowledged anything, so after four minutes 10,400 alerts were outstanding, which is the worst case.

| share of the node's processor time | working out alerts | answering polls | together |
| --- | --- | --- | --- |
| no polls (each of three nodes, 45 s) | 3.0% | | 3.0% |
| polls (30 s) | 2.8% | 9.4% | **12.2%** |
| the same, with the list sorted only once a second (not kept: one run, and the node was a quarter busier) | 3.0% | 8.1% | 11.1% |

Each poll walks the whole list to count its kinds (3.7%) and encodes its own answer (2.8%). Polls that come while the list is being sorted sort it again (2.1%),
and on an overloaded machine that took the total to 18%. Keeping each second's encoded answer for each set of waters should remove most of all three; we have not tried it.
The garbage collector's background work is not shared out.

**A last position is only as true as `seen_ms`.** A receiver that reckons on without giving it passes for a fresh measurement. In the demonstration a sunk ship was therefore
reported lost 64 s later than it could have been, with a last position of ±1.8 km. Its sites now give `seen_ms`, and the other ship that sinks reads ±12 m. A real site that omits it will do the same harm.

**Linking across a shadow.** At first a lost vessel was linked if it and one new track fitted only each other. The lost track
was sometimes a second track of a vessel still shown, so now no other track may fit either. Of 75 links from real vessels, on `patchy`,
`patchy+real` and `small+shadows+real`, seeds 1 to 3, 61 were right, 6 went to another vessel and 8 to clutter.
