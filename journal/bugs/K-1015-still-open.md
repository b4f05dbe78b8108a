# K-1015 The guides do not work as printed (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** Small untruths in the documents: six links of `internal/trial/score/README.md` dangle in the release archive; the pages of K-26 and K-27 say "marked" of unmarked tests; `docs/limits.md` says that the scoreboard holds its rates, which CI never runs.

**A fix to try.** Run the test of links on the archive too.

**Test.** None yet.
