package consensus

import "slices"

// After an admit only the nodes that were present vote, so Raft may commit with two disks of five. It must, or no other
// node could join. But a record is confirmed and shown only once it is saved: on a majority of the wanted replicas.
// The leader counts those, and tells the others in its beats.

// admitted reports whether the replica is of an epoch that an administrator began.
func (g *Group) admitted() bool { return g.state.Epoch.Number > 0 && g.keeps(saveOnMostWanted) }

// shortOfVoters reports whether a majority of the voters may be less than a majority of the wanted replicas.
func (r *Roster) shortOfVoters() bool { return len(r.Voters())/2+1 < r.Majority() }

// countSaved returns the index of the last entry that this leader knows to be saved.
func (g *Group) countSaved() uint64 {
	if !g.admitted() {
		return g.state.Commit
	}
	var matches []uint64
	for _, m := range g.obeyed.Members {
		matches = append(matches, g.progress(m.ID).Match)
	}
	if slices.Sort(matches); len(matches) >= g.obeyed.Majority() {
		g.saved = max(g.saved, min(g.state.Commit, matches[len(matches)-g.obeyed.Majority()]))
	}
	return g.saved
}

// canSave keeps a leader from piling up records that it could not confirm.
func (g *Group) canSave() bool {
	if !g.admitted() || !g.obeyed.shortOfVoters() {
		return true
	}
	present := 0
	for _, m := range g.obeyed.Members {
		present += count(m.Node == g.config.Node || g.present(m.Node))
	}
	return present >= g.obeyed.Majority()
}

// hearSaved takes the commit of a leader whose program does not count copies.
func (g *Group) hearSaved(b Beat) {
	if !g.admitted() || !b.Leads || b.Roster.Epoch != g.state.Epoch {
		return
	}
	if b.Saved == 0 {
		b.Saved = b.Commit
	}
	g.saved = max(g.saved, b.Saved)
}

// noteCommitted spares a replica the wait for a beat, once there are enough voters and all before their roster is saved.
func (g *Group) noteCommitted(index uint64) {
	if g.admitted() && g.saved >= g.obeyed.Index && !g.obeyed.shortOfVoters() {
		g.saved = max(g.saved, index)
	}
}

// Shown returns the index up to which a Current replica may be read.
func (g *Group) Shown() uint64 {
	if !g.admitted() {
		return g.state.Applied
	}
	return max(g.state.Base.Index, min(g.state.Applied, g.saved))
}
