# H-33 An upgrade while history was minutes behind lost the oldest tracks that were not sealed

**How it showed.** A test held the writer still, and then changed the rules. With history about 80 s behind, every picture was stored. With about 150 s or more, the oldest were "not kept".
Reports and their verdicts were all kept. It was the same whether or not a restart had begun ahead of history ([P-9](P-9-restarts-wait-for-history.md)).

**Cause.** Only the old rules can compute those pictures. A node kept 300 that were not sealed (`mostRecent`), and twelve pages, and the new program gathered them in that same room beside its own.

**Fix.** A page stays until its stretch is sealed, also across restarts. A writer that closes a stretch of other rules reads that stretch's pages, its own and then its peers', one at a time (`pagedWithin`).
They only add pictures that it lacks. A stop still reads only the newest twelve, and a restart none. bd2a8d3 kept no pages, so the tracks that it saved are put on pages before its file is replaced.

**Cost.** While history is behind, a sector keeps up to 240 pages, which is an hour. By arithmetic that is about 3 GB on a node of the full coast. None is begun on a disk that is nearly full.
The bus has a new question, `pages`, which earlier programs refuse. A frozen peer delays each stretch of the old rules by 5 s more.

**What is left.** Beyond 240 pages the oldest go, so that a writer that has stopped cannot fill the disk. Each restart takes a few of them.
And bd2a8d3 itself keeps only its newest 300 pictures, so if it is over 150 s behind, no later program can have the rest.

**Tests.** The three `…MinutesBehind…` and `TestAnEarlierProgramsUnsealedTracksOutlast…` in `archive/rescue_test.go` failed before the fix. They include restarts, a kill, and pages that only a peer has.
`TestAWriterThatHasStoppedDoesNotFillTheDiskWithPages` shows the limit. No live cluster has been upgraded while it was minutes behind.
