# C-718 A filter hid a ship that was aground

**Found by** an independent test of the clients and connectors.

**How it showed.** With "Stopped or moored" off, its symbol went during its emergency. Its alert stayed.

**Cause.** Filters spared only flagged tracks, and a status sets no flag.

**Fix.** They also spare a ship that is aground or not under command.

**Cost.** Ships that say so for days cannot be filtered out. The feeds still give such a ship only its status, and no word of distress.

**Test.** "no filter hides a ship that is aground or not under command".
