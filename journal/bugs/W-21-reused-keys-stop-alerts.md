# W-21 Reused keys stopped the alerts for good

**How it showed.** A program used its keys again after 4,096 acts. The watch panicked, and neither a skip nor a restart cured it.

**Cause.** The book counted the acts that it needed by their ids. And a step that fails owes its acts to the next, so the same acts made every later step panic.

**Fix.** The book goes by an act's place. The first step after a skip finds, by bisection, each act that makes it panic. It keeps that act without effect, and `GET /v1/acts` lists it with `set_aside`.

**Cost.** Acts have the new field `set_aside`.

**Tests.** `TestNoActStopsTheAlerts` and `TestASkipSetsAsideOnlyTheActsThatPanic`.

**Attacked.** 15,000 random acts of every kind shared 30 ids, and replaced and undid each other and themselves. Nothing panicked.
