# T-62 Three very sharp radars gave a needless extent

**How it shows.** Three honest radars of 1 m follow 20 dark vessels. The whole `cov` has a sigma of 21 m, where c3c00e42 kept it within 12 m. The error is 0.7 m.
It is width only, and the ellipse without the extent is within 8 m. Radars of 2, 3 and 5 m keep the old limit.

**Cause.** The audit gives radars that agree so closely a likeness of 0.75. So they pass for one feed, and get the extent of a lone echo ([T-8](T-8-long-ships-taken-for-points.md)).

That was a deadlock. Likeness was measured after each claim had been raised to 2.5 m, and that floor falls only once a site has witnesses.

**Fix.** Where that floor alone has widened every echo of a vessel, the sites are compared by their own claims. Radars of 1 m then give a sigma of 1.0 m, with an ANEES of 0.3.

**What failed.** We first did so for any two such sites. On `wrong-strait`, wrong sites were then `suspect` 92% of the time, in place of 96%.

**Test.** `TestThreeRadarsOfOneMetreGiveASmallExtent`.
