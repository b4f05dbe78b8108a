# A-108 One MMSI passed the limit on vessels

**Found by** an independent test of limits and roles.

**How it showed.** A receiver that was limited to 500 vessels reported one MMSI under ever new labels. The picture had 35,000 tracks, and the site was `ok`.

**Cause.** The limit counts MMSIs. The only bound on a site's tracks was the constant 300,000.

**Fix.** A receiver's tracks are bounded by four times its limit. That leaves room for tracks that outlast the limit's six minutes. At the bound the site is `suspect`, and tracks without a new report are forgotten. A second's own reports are always shown.

**Cost.** None at the default limit.

**Test.** `TestOneMMSIUnderEverNewLabelsStaysWithinAReceiversLimit`.
