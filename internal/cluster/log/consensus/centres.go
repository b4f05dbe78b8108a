package consensus

import "slices"

// Of two data centres, neither can tell the other's loss from a broken link. So a log whose roster has Centres saves a record only
// once both have it. Either then has all that was saved, and neither can save more until an administrator lets it take over.

// centresOf lists the centres of some nodes. It is empty unless the roster has Centres.
func (r *Roster) centresOf(nodes []string) (centres []string) {
	for _, node := range nodes {
		if centre, named := r.Centres[node]; named && !slices.Contains(centres, centre) {
			centres = append(centres, centre)
		}
	}
	return centres
}

// SpannedBy reports whether each of the log's centres has one of some nodes. That is so of any roster without Centres, and of nil.
func (r *Roster) SpannedBy(nodes []string) bool {
	return r == nil || r.Centres == nil || len(r.centresOf(nodes)) >= len(r.centresOf(r.Nodes()))
}

// isLopsided reports whether Raft could commit without one of the two centres. With as many voters in each, every majority spans both.
func (r *Roster) isLopsided() bool {
	for _, centre := range r.Centres {
		balance := 0
		for _, m := range r.Members {
			if !m.Learner {
				balance += 2*count(r.Centres[m.Node] != centre) - 1
			}
		}
		if balance > 0 {
			return true
		}
	}
	return false
}

// isElsewhere reports whether a node is in neither of two centres, as one is that the log is moving to. It has no part in a takeover.
func (r *Roster) isElsewhere(node string) bool { return r.Centres != nil && r.Centres[node] == "" }

// hearsBothCentres is true of any log that has no Centres.
func (g *Group) hearsBothCentres() bool {
	return g.obeyed.Centres == nil || g.obeyed.SpannedBy(slices.DeleteFunc(g.obeyed.Nodes(), func(node string) bool { return !g.hears(node) }))
}

// spans reports whether both centres have an entry. As in Raft's own rule, only an entry of the leader's term counts:
// within one centre, a log that ends with an older entry could lose to a log that lacks it.
func (g *Group) spans(index uint64) bool {
	if g.obeyed.Centres == nil || !g.keeps(saveInBothCentres) {
		return true
	}
	var holders []string
	for _, m := range g.obeyed.Members {
		if g.progress(m.ID).Match >= index {
			holders = append(holders, m.Node)
		}
	}
	return g.obeyed.SpannedBy(holders) && g.state.TermAt(index) == g.state.Term
}

// IsTakeover reports whether an admit among these nodes would leave the log in one of its two centres.
func (r *Roster) IsTakeover(present []string) bool { return len(present) > 0 && !r.SpannedBy(present) }

// isWholeCentre reports whether some nodes are all that the log has in one of its two centres. The rest can then save nothing.
func (r *Roster) isWholeCentre(nodes []string) bool {
	others := slices.DeleteFunc(r.Nodes(), func(node string) bool { return slices.Contains(nodes, node) })
	return r.IsTakeover(nodes) && !r.SpannedBy(others)
}

// KeepsAll reports whether the nodes that sent these beats can take over with every saved record, unless their disks have gone back in time.
func (r *Roster) KeepsAll(beats map[string]Beat) bool {
	var present []string
	caughtUp := false // with what was saved before this roster
	for node, b := range beats {
		if r.isElsewhere(node) {
			continue
		}
		if m := r.on(node); m.ID != 0 && m.ID != b.ID {
			return false
		}
		present, caughtUp = append(present, node), caughtUp || b.Commit >= r.Index
	}
	return caughtUp && r.isWholeCentre(present)
}
