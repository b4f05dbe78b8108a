# L-27 After an `admit`, a gateway went on showing a quarantine that had been given up

**Found by** the tester of the operator's tools.

**How it showed.** The gateway listed a site as quarantined while it accepted that site's scans, and listed another that no log had.

**Cause.** A node takes news of the sites only if its edition is higher, and the log that survived had a lower one.

**Fix.** It also takes a lower edition from a current replica, once nobody has spoken for its own for 5 s.

**Cost.** None.

**Test.** `TestSitesThatAnAdmitGaveUpAreForgotten`.
