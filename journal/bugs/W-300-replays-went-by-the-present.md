# W-300, W-301: A replay lacked a removed site, and an alert that had moved

**Found by** an independent check of clients' records against the promises.

**How it showed.** Once a silent site was removed, no earlier replay listed it (W-300). A replay of an area lacked an alert whose ship had sailed into it (W-301).

**Cause.** The first went through today's sites. The second had each alert only where it was raised, unless it was a call's.

**Fix.** Sites are described as history has them. A question about an area reads that second's memory if any alert that was then open has changed.

**Tests.** `TestAReplayListsASiteThatWasRemovedLater`, `TestAReplayOfAnAreaListsAnAlertThatHadSailedIntoIt`.

**Cost.** Such a question recomputes a second. Where history cannot, today's sites are listed as `unknown`, and the alerts have `as_raised`.
