# E-1112 A finder that speaks its maker's sentence is `ok`, with no bearings (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** send `--format df` a proprietary sentence each second for 75 s.
- **Expected.** a warning, or a site that is not `ok`.
- **Got.** no bearing, no warning, `ok` (2 of 2). A finder is quiet between calls, so nobody would know.
- **Cause.** `formats/finder/finder.go:79` and `site/format.go:89` take any sound sentence for a sign of life.
- **Fix.** count only what is understood, as for a radar.

**Test.** `checks/open/field/E-1112.py`, marked.
