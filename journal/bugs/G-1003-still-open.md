# G-1003 A working remote site is "silent" to Prometheus after a minute (open)

**Found by** following the guides as a newcomer would.

- **Steps.** send a VMS file as docs/remote.md shows, and wait.
- **Expected.** nothing for an hour, as that guide says.
- **Got.** `/v1/sites` says `ok`, and `CoastpicSiteSilent` fires: "sends nothing, so vessels… are missing" (3 of 3; none with a file every 20 s).
- **Cause.** the rule (deploy/prometheus/alerts.yaml:137) has its own 60 s for every kind of site.
- **Fix.** export the state that `/v1/sites` gives, and alert on that.

**Test.** `checks/open/guides/G-1003.py`, marked.
