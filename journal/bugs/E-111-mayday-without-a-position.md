# E-111 A MAYDAY "gave no position", though its ship just did

**Found by** an independent test of the inputs.

**How it showed.** A ship beyond the bounds was marked at the site, 72 km away.

**Cause.** A text has no position, and only a track gave it one.

**Fix.** The agent adds the sender's last position, [if that is recent and surely its own](E-220-lent-position.md).

**Test.** `TestEveryFormOfCallForHelpIsPassedOnOnce`.
