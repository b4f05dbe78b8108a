# H-33 An upgrade while history is minutes behind loses the oldest tracks that were not sealed

**How it showed.** A test held the writer still, and then changed the rules. With history about 80 s behind, every picture was stored. With about 150 s or more, the oldest were "not kept".
Reports and their verdicts were all kept. It is the same whether or not a restart has begun ahead of history ([P-9](P-9-restarts-wait-for-history.md)).

**Cause.** Only the old rules can compute those pictures. A node keeps 300 that are not sealed (`mostRecent`), and twelve pages, and the new program gathers them in that same room beside its own.

**Open.** No fix has been tried. Pages would have to stay until their stretch is sealed, and be read one stretch at a time.

**Test.** `TestTracksThatWereShownOutlastAnUpgradeWhileHistoryIsMinutesBehind` is expected to fail.
