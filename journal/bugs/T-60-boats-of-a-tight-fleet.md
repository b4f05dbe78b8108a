# T-60 Boats of a tight fleet are missed or doubled (open)

**How it shows.** On `fleet-tight`, whose boats sail 55 to 80 m apart, far more than 2% of the dark ones have no track or two. The ellipses stay consistent.

**Cause.** The radars' own trackers pass from boat to boat and lose some. Their tracks are then grouped crosswise, and those left over are hidden. [fleets.md](../fleets.md) has what was tried.

**Test.** `TestFewBoatsOfATightFleetAreMissedOrDoubled` is marked as expected to fail.
