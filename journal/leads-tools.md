# Leads on the administrator's tools

At 2d66f941, an independent test made nine lightly loaded runs with upgrades, full disks, `skip`, `divide`, `move`, `drain`, new certificates, restores and `admit`. None lost a confirmed report, call, alert, acknowledgement or note.
It did not try `skip` on a real panic, gateways, cut links, pauses, expiry or a heavy load. Seen once or twice, and not traced:

- After a restore, five nodes backed up at once into the old place. One was told that it "is of another cluster".
- Genuine evidence fails `verify --cluster` after an upgrade and then new certificates, or a `drain`.
- Going back to 18c5b366 with every node killed misses mail.
- One restore of seven was not ready in 50 s, under a load near 600: "only [n3] can say whether the cluster is new".
- By reading: a gateway keeps its revocations across a restore, but not newer tokens. An administrator's token that was replaced after the backup then leaves none that works there.
- By reading, at 4eb16de0: a second restore from one folder logs the logbook's older entries twice.
