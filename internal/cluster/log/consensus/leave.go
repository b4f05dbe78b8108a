package consensus

// A doubted replica cannot end its doubt while a member is away, or if nobody gives it a copy. But if the others have
// a leader, they can speak for the log without it. So it asks to be removed, and then joins as a new member.
// It keeps its copy until the removal is committed. Till it votes again it counts as a lost disk.
type departure struct {
	leaving   bool
	hopefulAt int // when a leader was last able to remove it
}

const (
	// leaveAfterTicks lets members that start together hear each other first.
	leaveAfterTicks = 2 * presentTicks
	// leaveAfterAsks is how many requests for a copy may go unanswered.
	leaveAfterAsks = 5
	// stayAfterTicks outlasts an election. To go back while a leader may still remove it would let it pass for a voter.
	stayAfterTicks = 2 * presentTicks
)

// weighLeaving takes the members' fresh beats, and those who have sent none.
func (g *Group) weighLeaving(answers map[string]Beat, silent []string) {
	stuck := g.floored && g.unansweredAsks > leaveAfterAsks || !g.floored && len(silent) > 0 && g.now > leaveAfterTicks
	if g.doubted() && (stuck || g.leaving) && g.removable(answers) && g.keeps(leaveWhenStuck) {
		g.departure = departure{true, g.now}
	}
	if g.leaving && g.now-g.hopefulAt > stayAfterTicks {
		g.leaving, g.unansweredAsks = false, 0
	}
}

// removable reports whether there is a leader, and most of the other voters are sound. A leader alone proves nothing: it may have been cut off.
func (g *Group) removable(answers map[string]Beat) bool {
	roster := g.state.Roster
	led, sound := false, 0
	for node, b := range answers {
		if g.present(node) && b.Roster.Compare(roster) == 0 {
			led, sound = led || b.Leads, sound+count(b.Current && roster.hasVoter(node, b.ID))
		}
	}
	return led && sound >= roster.Majority() && roster.surplus() >= 0
}
