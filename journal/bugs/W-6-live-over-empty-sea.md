# W-6 The console said Live over an empty sea while every report was refused

**How it showed.** All sites fell 15 s behind. Every report was `late` and the chart was empty, yet each site was `ok` and the badge
was green.

**Cause.** A gateway counted any scan as hearing from its site.

**Fix.** A site is heard by an accepted report, a timely repeat, or a timely empty scan that was logged. Otherwise it is `silent` after
10 s, and its `reason` gives the last refusal. The console also stops saying Live when `/v1/sites` has not answered for 12 s, and names
a sector that is missing from its notes or zones. In a hidden tab the painter's worker also keeps the polls going: only pictures did,
and a paused replay has none.

**Cost.** `last_heard_ms`, and its metric, are now of the last scan that counted. A node that is not yet upgraded still reports any
scan.

**Test.** `TestASiteIsHeardOnlyByAScanThatCounts` and `TestASiteSaysWhyNothingThatItSendsCounts`. In the browser: "the badge does not
say Live while every report is refused", "the page says so when it cannot learn the state of the sites, or every sector's notes" and "a
hidden tab goes on fetching alerts though no picture comes".

**Attacked.** In the browser, with every site's clock a minute ahead, and with every report's covariance invalid. No site stayed `ok`, and the badge did not say Live.
