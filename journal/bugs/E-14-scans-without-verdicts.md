# E-14 The agent deleted scans that got no verdicts

**How it showed.** A proxy answered everything with an empty 200, and the agent deleted all its stored scans.

**Cause.** In the binary form an empty body is an acknowledgement, and nothing checked its counts.

**Fix.** `Post` takes an answer with fewer verdicts than reports for no answer, and tries the next node. An empty scan has no reports, so any 200 still does for it.

**Cost.** None.

**Tests.** `TestAScanIsKeptUntilEachOfItsReportsHasAVerdict` and `TestOneNodesRefusalIsNotTheClusters`. The false nodes of four older tests gave empty answers, and now give verdicts.

**Attacked.** A proxy answered with a page, `OK`, `{}`, 202, 204, 413, a redirection, a body that was cut short, and verdicts on half of the reports, to both forms. No scan was deleted.
