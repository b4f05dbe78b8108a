# Alerts, notes and zones as a function of the log

**Outcome.** The watch is a third chain of pure steps, after the live memory's. Its memory is in every checkpoint. At the full coast it
took 27 ms of processor time a second, 2.7% of `coastpic fuse` (a profile of 70 s, on a busy machine).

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

**Linking across a shadow.** At first a lost vessel was linked if it and one new track fitted only each other. The lost track
was sometimes a second track of a vessel still shown, so now no other track may fit either. Of 75 links from real vessels, on `patchy`,
`patchy+real` and `small+shadows+real`, seeds 1 to 3, 61 were right, 6 went to another vessel and 8 to clutter.
