# Credentials: revoked everywhere, without a restart

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

A revoked token must stay revoked on every node, also on one that was down at the time or comes back with an old disk.

| option | why not |
| --- | --- |
| a file that nodes read again | somebody must copy it to every machine, and an old disk brings the token back |
| signed tokens that expire | revoking waits for the expiry, and sites need a way to renew |
| client certificates | browsers and `curl` make them awkward, and the contract says bearer tokens |
| **hashes in a small replicated log** (kept) | changes need a majority, as reports do |

Only the last was built. The log already deals with old and empty disks, so credentials inherit that.

Entries are only added or revoked, so order and repeats do not matter, and a node without the log can take any other's table whole. A node takes no token
until it has read past a record that it appended itself after starting. The test revokes a token while a node is dead, and asks that node from the moment that it is started again.

The price: a node that starts without a majority refuses everything, `status` too, and only `/readyz` says why. A node that is cut off while running goes on taking a revoked token, but can
then log nothing and show nothing new.

Tokens are 256 random bits, so they are stored as plain SHA-256. A slow hash protects guessable secrets, and here would only let a stranger burn the node's processor.

We allow any browser origin, not only the cluster's own nodes. The first plan was a list of them, but it breaks behind a proxy and protects nothing: there are no cookies, so a foreign page has no token to send.
