# K-42 macOS and iOS refuse certificates of five years

**Found by** the review of known issues.

**How it showed.** Those systems accept no server's certificate of over 825 days. No such machine was at hand to try.

**Cause.** Nodes' certificates lasted five years.

**Fix.** They last 820 days.

**Test.** `TestANodesCertificateLastsNoLongerThanAppleAllows`.

**Cost.** They must be renewed twice as often. That needs no restart, and `status` warns for 30 days.
