package consensus

// A record is lost only if a majority of its voters have forgotten it. Where one is known to have, and the others only cannot
// prove that they have not, the log must go on: that is also how a power cut looks that has cost one disk. But it says so.

// Unproven is a resumption before which confirmed records may have been lost.
type Unproven struct {
	ID uint64 // the same on all replicas that saw the same roster and term
	// AfterMs is the stamp of a record that comes before any that is lost, or zero.
	AfterMs  int64 `json:",omitempty"`
	Admitted bool  `json:",omitempty"` // an administrator has given up on absent members
}

// mayHaveLost reports whether the log of this doubted replica is about to go on with less than was confirmed, for all that anybody can prove.
// Whichever of several doubted replicas first catches up still finds the others closed.
func (g *Group) mayHaveLost(roster *Roster, answers map[string]Beat) bool {
	if !roster.Founded() {
		return roster.Epoch.Number > 0
	}
	forgot, unsure := 0, 0
	for _, node := range roster.Voters() {
		b := answers[node]
		if node == g.config.Node {
			b = Beat{ID: g.state.ID, Old: g.state.Trust == Old}
		}
		switch {
		case b.Old, !roster.hasVoter(node, b.ID):
			forgot++
		case node == g.config.Node, b.closed():
			unsure++
		}
	}
	return forgot > 0 && forgot+unsure >= roster.Majority()
}

// noteUnproven goes to the disk in the write that ends the doubt, and so before the replica votes.
func (g *Group) noteUnproven() {
	roster := g.state.Roster
	g.state.Unproven = Unproven{ID: digest(roster.Epoch, roster.Index, g.state.Term) | 1, Admitted: !roster.Founded()}
	if sequence := g.state.SequenceAt(g.state.Commit); sequence > g.state.Trimmed && g.config.StampOf != nil {
		index := g.state.IndexOf(sequence)
		body, _ := Body(must(storage{g}.Entries(index, index+1, 1))[0])
		g.state.Unproven.AfterMs = g.config.StampOf(body)
	}
	g.say("the log goes on, and no majority of its disks can prove that it has every record")
}
