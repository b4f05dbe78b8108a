# Refusing what we do not understand

**The problem.** A coast file with `long` for `lon` put a site on the prime meridian. A credential with an unknown limit had none. `/v1/tracks?from_ms=…` answered with the present.

**Queries.** A list of names in each handler would repeat `api/openapi.yaml`, and drift from it. So the node embeds that file, and refuses any parameter that it does not list for the route.
A request without a good token is still refused for that first.

**The coast file.** A cluster's stored file must still open, so there are two readers. `coast.Parse` is strict. `coast.ParseStored` falls back to the old reading, and names the flaw.
A node then adds no new site from the file, and founds no cluster with it. `up` and `init` accept a flawed file only if a node's folder already has those very bytes.

We first refused ids that YAML takes for numbers, since `002320017` had become `630799`. That broke `id: 17`, which a test promised. Ids and names are now kept as they were typed.
A site is refused if it is over 200 km beyond its range from the bounds. The slack is for relays, and is a guess.

# The new fields in the compact stream

Its tracks have no length of their own, so any added byte would garble today's decoders. The fields come only with `doubts=all`, at 11 bytes a track.
A replica encodes that form once, and each node strips it for plain readers.

# Fixtures of the released formats

Stored alerts, notes and history expire, so a test that opened a fixture by the real clock would begin to fail days later. `internal/trial/released` sets the nodes' clocks back to 10 s after each fixture ended.
Its first run found that a stopped bd2a8d3 lost a shown final in the upgrade.
