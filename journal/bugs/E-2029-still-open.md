# E-2029 Satellites vouch for water whose only mast is dead (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** the only mast that reaches a feed's box stands in the next region, and is `silent`. A satellite has fixed one ship 200 km away.
- **Got.** GeoJSON has no features, and an empty `unwatched_regions` (2 of 2). Without the fix it names the region.
- **Cause.** `feed/scene.go:66` keeps remote sites among the watchers, and `:89` lets them reach everywhere.
- **Fix.** leave out the kind `remote`, as finders are.

**Test.** `checks/open/edges/E-2029.py`, marked.
