# K-60, K-1016 Anyone who reaches a port is let in (open)

**Found by** a review of the guides, the journal and earlier runs.

## K-60

**How it shows.** Anyone who reaches an agent's UDP port can make up vessels and calls. Feeds are open unless `--reader-ca` is given.

**A fix to try.** A list of allowed senders; refuse a feed on a public address without `--reader-ca` or an explicit word.

**Test.** `checks/open/edges/K-60.py`, marked.

## K-1016

**How it shows.** Safety that is off by default, or not audited: `always_computes` (K-1000), `--reader-ca` (K-60), a site's limits (E-9), `traffic` (K-41), BBR (K-27). The Docker image has never been run, nor the dashboard loaded.

**A fix to try.** Decide each default, and say so in one table.

**Test.** `checks/open/edges/K-60.py`, marked.
