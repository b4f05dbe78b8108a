package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft's election timers draw on chance that cannot be seeded, and add up to a whole timeout to every failover. So only
// leaders tick Raft. Followers all stand as soon as their patience ends, and the pre-vote picks one. That only
// decides who asks, and when: who may win is still for Raft to say.
type election struct {
	patience int // in ticks
	timer    int // the ticks until it stands
	preVotes int // that it has asked for, since it last voted or had a leader
	votes    int // that it has cast since it last had a leader
}

// rivalRounds is for how many pre-votes the better of two rivals denies the other. After that it may be unable to win.
const rivalRounds = 5

// mostDoublings is how often the time for an election is doubled, and latestSoon is in ticks.
const mostDoublings, latestSoon = 2, 4

func (g *Group) soon() int { return 2 + g.config.Chance.IntN(latestSoon-1) }

func (g *Group) await() {
	longest := g.patience<<mostDoublings + latestSoon // the patience may have been longer when the timer was set
	if g.timer = min(g.timer, longest) - 1; g.timer <= 0 {
		g.stand()
	}
}

func (g *Group) stand() {
	_ = g.raft.ForgetLeader() // so that it answers the others who stand
	g.timer = 0
	if len(g.pending) == 0 {
		if g.state.Roster.Compare(g.obeyed) > 0 && g.keeps(obeyNewestRoster) {
			g.open() // the members that could tell it of that commit may be gone
		}
		g.timer = g.soon()
		if g.state.Last.Index > 0 && !g.rests() {
			g.preVotes++
			_ = g.raft.Campaign() // Raft lets only voters
		}
	}
	g.advance()
}

// contest hands Raft a message, and minds the timer.
func (g *Group) contest(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= g.state.Term {
			g.timer, g.preVotes, g.votes = g.patience, 0, 0
		}
	case pb.MsgPreVote:
		if m.GetTerm() > g.state.Term && m.GetFrom() == g.raft.BasicStatus().Lead { // the leader has stepped down
			_ = g.raft.ForgetLeader()
			g.timer = min(g.timer, g.soon())
		}
		if g.preVotes > 0 && g.preVotes <= rivalRounds && g.outranks(m) {
			g.stand()
			return
		}
	case pb.MsgVote:
		if m.GetTerm() == g.state.Term && g.state.Vote == g.state.ID && g.outranks(m) { // the vote may be split
			g.timer = min(g.timer, g.soon())
		}
	}
	_ = g.raft.Step(m) // it refuses only answers from strangers
	g.advance()
	if g.short() {
		g.confirm() // one more copy of what is committed is no news to Raft
	}
}

// outranks says which of two that stand at once should go on.
func (g *Group) outranks(rival *pb.Message) bool {
	if !g.obeyed.hasVoter(g.config.Node, g.state.ID) {
		return false
	}
	return cmp.Or(g.state.Last.compare(Position{rival.GetLogTerm(), rival.GetIndex()}), cmp.Compare(g.state.ID, rival.GetFrom())) > 0
}

// noteVote gives an election time to end, and more each time, as the voters' disks may be slow.
func (g *Group) noteVote(vote uint64) {
	if vote != 0 {
		g.timer, g.preVotes = g.patience<<min(g.votes, mostDoublings)+g.soon(), 0
		g.votes++
	}
}

func (g *Group) changeRole(soft *raft.SoftState) {
	switch leads := soft.RaftState == raft.StateLeader; {
	case leads && g.leading == nil:
		g.leading, g.preVotes, g.votes = &leadership{changedAt: g.state.Last.Index + 1, yield: yield{savedAt: g.now, goalAt: g.now}}, 0, 0
	case !leads && g.leading != nil:
		g.resign()
		if soft.Lead == raft.None {
			g.timer = 1 // most often a replica has come back with a higher term, and wants no more than an election
		}
	}
}

// Disconnected says that messages to or from a node have been lost, as they are when its process dies.
func (g *Group) Disconnected(node string) {
	switch leader, _ := g.Leader(); {
	case g.leading != nil:
		g.raft.ReportUnreachable(g.obeyed.on(node).ID)
		g.advance()
	case leader == node:
		g.stand()
	}
}

// Leader returns the node that this replica follows, or this one, or none.
func (g *Group) Leader() (node string, term uint64) {
	if g.raft == nil {
		return "", 0
	}
	return g.nodeOf[g.raft.BasicStatus().Lead], g.state.Term
}
