# E-159 Without its sensor the agent sent nothing

**Found by** an independent test of the clients and connectors.

**How it showed.** With its serial adapter gone, twenty starts sent no stored call.

**Cause.** A failure of the feed cancelled the sender.

**Fix.** The feed is opened again each second while scans are stored. Its failure ends the agent only once all have verdicts. A failed sync no longer stops the start.

**Test.** `TestStoredScansAreSentThoughTheSensorHasGone`.

**Cost.** A wrong `--from` is only logged until the spool is empty.
