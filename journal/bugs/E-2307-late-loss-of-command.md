# A loss of command during a link's outage raises nothing (open)

**Found by** a review of the fix of E-1017, and shown on a real node.

**How it shows.** A ship changes from "under way" to "not under command" while her receiver's link is down. The reports are logged as `late`, and raise no warning.

**Cause.** The warning needs to know that she was under command before, since some ships say so for days. Only a track has that past, and late reports make none.

**To try.** Keep each MMSI's last status among a site's refused reports, and let a change to 2 be a call that needs no track's past.

**Test.** `TestALossOfCommandDuringAnOutageIsRaised`, which is expected to fail.
