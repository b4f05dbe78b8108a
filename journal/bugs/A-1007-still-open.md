# A-1007 A scoped token gets a new call as the old, acknowledged one (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** Two sectors: one hears a ship's DSC call, and the other has its track. Acknowledge it. The ship sends "abandoning ship" while the second sector stalls for 2 s.
- **Expected.** A new, unacknowledged alert, as consoles get.
- **Got.** Only the old one, acknowledged (2 of 2; control right). With no stall it happened once, for a call sent on the second.
- **Cause.** `cluster/desk/scope.go:68` strips the words, `calls` and `after_ms` before `Folded` runs, so `alerts/calls/fold.go:157` finds nothing new.
- **Fix.** Fold whole alerts, and narrow the result.

**Test.** `checks/open/access/A-1007.py`, marked.
