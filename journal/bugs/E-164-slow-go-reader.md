# E-164 A slow Go reader never skipped

**Found by** an independent test of the clients and connectors.

**How it showed.** A callback of 2 s was 31 s behind after a minute.

**Cause.** The connection buffers megabytes, so the node saw a quick reader.

**Fix.** The client reads on another goroutine. A region's frames that have waited 3 s give way to its newest, which keeps their turn. It is now 3 s behind.

**Test.** `TestASlowCallbackSkipsAndStarvesNoRegion`.

**Cost.** One copy of each frame. A reader of all revisions is as before, since it wants the finals.
