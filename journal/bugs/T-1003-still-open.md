# T-1003 A coast's best radar is called `suspect`, and loses its weight (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** five honest radars with independent noise see 40 dark boats: one with echoes of 6 m, and four of 50 m.
- **Expected.** no inflation, and a picture as good as that radar.
- **Got.** it is inflated up to 36 to 51 times, for 60 to 88% of the time (5 of 5; old too). The picture errs by 12 to 15 m; that radar alone, by 4. With a third of the noise shared, 15 m beside 60 m is enough (3 of 3). Control: never.
- **Cause.** `tracking/audit/sample.go:103`. The reference multiplies the other feeds as if independent, but vague trackers trail a vessel alike. Their common lag is charged to the sharp site.
- **Fix.** give the reference a covariance that holds under correlation, as the picture has. Blame no site that it is too vague to check.

**Test.** `checks/open/tracker/T-1003.py`, marked.
