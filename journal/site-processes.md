# A thousand sites as processes

**Outcome.** `coastpic load --site-processes` simulates once on each machine, and pipes each scan to its site's process. That has its own client, connections and link.

| option | one site | why, or why not |
| --- | --- | --- |
| A share of the load for each site | 0.09 core, 420 MB | Each moves all 120,000 vessels. A thousand need 90 cores and 420 GB |
| Each moves only the vessels near it | not built | Vessels come into range from anywhere, and the relay loops need the neighbours' trackers |
| **One simulation, and a pipe to each site** | 0.005 core, 9 to 19 MB | Measured on `fifty`, through an outage of 15 s. The cluster sees the same separate clients |

The link is a delay line inside the process, so it needs no root and works on any machine. A lost packet holds up all behind it for one round trip.
It does not narrow TCP's window, and the system's figures for a socket, which the client reads on a thin link, are absent.

The tally stays in the load's process. It waits for each site's answer even beyond the deadline, or a verdict that a site had heard could be counted as open.
On `fifty`, with all three nodes killed for 15 s, all 973,917 acknowledged reports were there once and unchanged.

Reading the exports took 15 µs a report with `encoding/json`, which is half an hour of one core for 100 s of ten coasts. The tally now uses the checker's reader.
