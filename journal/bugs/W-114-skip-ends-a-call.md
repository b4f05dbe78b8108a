# W-114 `skip` ends a DSC call's alert

**Found by** an independent test of the alerts.

**How it showed.** The alert ended a minute after a skip, and a repeat raised another.

**Cause.** The handover left out the messages.

**Fix.** It has each caller's set. The random test then found that it also needed the calls that only another sector had raised.

**Test.** `TestEveryCallIsInOneOpenAlertHoweverItComes`.
