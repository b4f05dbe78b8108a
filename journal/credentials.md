# Credentials: revoked everywhere, without a restart

**Outcome.** Tokens' hashes and nodes' keys are entries in a small replicated log. A revocation reaches every node within a second, ends open connections, and outlasts a restore.

*The log, its polls and its copy have since become [the directory](directory.md). The reasons still stand.*

A revoked token must stay revoked on every node, also on one that was down at the time or comes back with an old disk.

| option | why not |
| --- | --- |
| a file that nodes read again | somebody must copy it to every machine, and an old disk brings the token back |
| signed tokens that expire | revoking waits for the expiry, and sites need a way to renew |
| client certificates | browsers and `curl` make them awkward, and the contract says bearer tokens |
| **hashes in a small replicated log** (kept) | changes need a majority, as reports do |

Only the last was built. The log already deals with old and empty disks, so credentials inherit that.

Entries are only added or revoked, so order and repeats do not matter, and a node without the log can take what two others' tables have ([why two](bugs/A-6-drained-key.md)). A node takes no token
until it has read past a record that it appended itself after starting. The test revokes a token while a node is dead, and asks that node from the moment that it is started again.

The price: a node that starts without a majority refuses everything, `status` too, and only `/readyz` says why. A node that is cut off while running goes on taking a revoked token, but can
then log nothing and show nothing new.

Tokens are 256 random bits, so they are stored as plain SHA-256. A slow hash protects guessable secrets, and here would only let a stranger burn the node's processor.

We allow any browser origin, not only the cluster's own nodes. The first plan was a list of them, but it breaks behind a proxy and protects nothing: there are no cookies, so a foreign page has no token to send.

## Trimming
The log used to grow for ever. Now any node that holds it logs its whole table and then trims, which is safe because order and repeats do not matter. One trap: a node that starts reading after a trim may pass
its own record before it reaches that table. So it counts nothing as read until it has reached what was then the log's end.

A node without the log was sent the whole table after every record. With [the logbook](logbook.md) in the same log that would be megabytes for each sign-in, so it now gets only what has changed.

## Restores
A restore made a new log, and the nodes' folders still had the tokens of set-up. So a revoked one worked again, and every issued one stopped. Now each node keeps a copy of the table in its data directory,
`backup` merges those, and a restored node logs the copy before it answers. Without that last step, the next empty disk brought the token back. The first version's list gives only ids, so `cross` revokes by id.

A restore also stalled once a node had been replaced, because each configuration listed the nodes of its own day, and they could not agree on who founds the logs. A node's entry now carries its addresses,
so the backup says who the members were. If the backup does not know a node's key, `init` has been run since, and the configuration stands.

## Nodes' keys
A drained node's key still joined the bus, and could read it.

| option | why not |
| --- | --- |
| a revocation list, signed by the authority | its key is on no node, so `drain` could not sign, and the file must be copied everywhere |
| certificates that last hours | the authority's key would have to be on line, and a long outage would lock every node out |
| refuse names that the directory lists as drained | does nothing for a leaked key of a node that stays, nor for gateways, and is lost in a restore |
| **a key is a credential** (kept) | a node on an empty disk trusts any signed key until it has read the log |

Listing, the warning of expiry, revoking and the backup then came free. Revoking by key alone was not enough: `init` can sign keys that the cluster never sees, so `drain` revokes the name too.
A renewal does not revoke the old key by itself, or a machine restored from last week's image could never rejoin.
We renewed three nodes under TLS and 1,900 reports a second, and revoked the old keys in turn. No picture was missed, and the slowest acknowledgement took 23 ms, though a leader moved.

NATS has no call that ends one route, but it drops those outside its list of pinned keys when that list changes. So the bus is given a list for a moment.
A node that was hostile while it was still a member could have written anything to the logs, and revoking does not undo that.

## Exports that nobody reads
A node had two places for exports, and a reader that took nothing kept one for 20 s. So one token could delay everybody's. Breaking off slow readers sooner would have broken honest ones on thin links.
A credential now has two places and the node four. Two holders together can still delay a third.

## Do the tests notice?
We switched off 17 rules of security, one at a time, and ran their tests. Fifteen were noticed. The two others joined the limit on connections to the real server: its test used a server of its own. One more test now notices both.
