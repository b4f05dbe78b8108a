# E-161 Over HTTP/1.0, a cut export ended like a whole one

**Found by** an independent test of the clients and connectors.

**How it showed.** curl succeeded with 9,506 of 52,200 reports.

**Cause.** That protocol marks an end only by closing.

**Fix.** Reports, mail and evidence get 400 over HTTP/1.0. A closing line would have broken every reader, and a reset does not cross every proxy.

**Test.** `TestNoExportIsSentWithoutAMarkedEnd`.

**Cost.** A proxy in front must speak HTTP/1.1.
