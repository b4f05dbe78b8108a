# L-1008 Beside a witness, a broken link between the centres split the picture

Found by a fault test of real nodes.

**How it showed.** Each centre kept the lead of one sector, and starved the other's replica of it.

**Cause.** A leader counted the broken link as one flaw, and being a witness counted as one too. A lead moves only to a node with fewer.

**Fix.** A broken link counts as two.

**Test.** `TestOneBrokenLinkBetweenTheCentresStopsNoNode`.

**Cost.** The witness leads while the link is broken.
