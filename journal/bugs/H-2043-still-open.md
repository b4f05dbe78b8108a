# H-2043 At a change of rules, `latest` gives a stored picture, with no remote vessel (open)

**Found by** a test of the administrator's tools on real nodes.

- **Steps.** Poll `latest` at every node through a rolling change of rules.
- **Expected.** The picture that was just served, or 503.
- **Got.** The old rules' last revision 0 comes again under the same version, `stored`, with another digest, no sources and no remote vessel (4 of 6 runs, or one change in six: it is a race, and was one answer each time). Between 113 and 114 it was seen once by `latest`. A stream also gave a second digest of such a version once, whose content was not kept.
- **Control.** Restarts under the same rules: none in six rounds.
- **Cause.** The feed still names that version as the newest. No replica has it in its window, so `node/history.go:99` (`pastCut`) gives the stored tracks.
- **Fix.** Never answer `latest` or a stream from stored tracks. Wait for the next second, as `watch/ask.go:88` does for revisions.

**Test.** `checks/open/tools/H-2043.py`, marked.
