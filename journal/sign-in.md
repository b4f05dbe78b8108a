# Sign-in: the provider says who you are, and the cluster's log remembers it

**Outcome.** A person signs in at the authority's OpenID Connect provider and gets an ordinary credential of the cluster's, which
lasts 14 hours. It outlives the node that made it, and the provider too. Tokens now expire, and idle strangers cannot use up a node's connections.

## Where a sign-in lives

Operators now acknowledge alerts and write notes, so the log must say who. One shared token cannot. And a console moves to another
node when its own dies, perhaps in an emergency, so a sign-in cannot live in one node's memory.

| option | for | against |
| --- | --- | --- |
| a cookie and a session at the node | the usual way | dies with the node; a cookie does not go to another node's address |
| the provider's ID token as the bearer token | no state | it lasts minutes, so a watch depends on the provider being up; it cannot be revoked |
| a token signed with a key that the nodes share | no write | a new key to guard and renew; revoking needs the log after all |
| **a credential in the replicated log** (kept) | revoking, listing and catching up exist already | signing in needs a majority; the log grows |

Only the last was built, since it adds no mechanism. The page keeps the flow's state (PKCE's verifier), so nodes keep none. The nonce is
the verifier's hash, which ties a code to its browser even at a provider that ignores PKCE.

The price: a record of about 250 bytes for each sign-in, which a node reads when it starts, until the log is [trimmed](credentials.md#trimming). Nodes forget expired sign-ins, so their memory does not grow.
Taking a person out of a group at the provider has no effect until their sign-in ends, or is revoked here.

The page used to sign out at the first 401. A node that lags may not know of a new sign-in, so it now takes 2 s of nothing but refusals,
during which it tries the other nodes.

The browser test uses `oidc-provider`, a strict implementation that is not ours. It kills the node and stops the provider, and the
console carries on. That test also found that the page threw errors if its node died before the font and the world's coastline had come.
The Go test uses a provider that accepts anything, so that only our own checks can refuse a forged token. No commercial provider has been tried.

## Expiry

A token lasts a year. An expired site token stops that site's reports, so the warning starts 30 days ahead, in `status`, a metric and
the console. Expiry is judged by the cluster's agreed clock at each request, and never stored, so a wrong clock does no lasting harm.
`init` replaces expired tokens, which is the way back for an administrator who is locked out.

## Idle strangers

At its limit a node closed each new connection, so anyone who opened enough and did nothing shut everyone out. Shorter timeouts only make
the attacker reconnect. A separate limit for strangers is no better, because every honest client is a stranger until its first request.
Now the node closes the oldest connection that has never shown a good token. To beat an honest client, an attacker must open the whole
limit (16,384 from one address, 49,152 in all) between that client's connecting and its first request. This does nothing against a flood that fills the network.
