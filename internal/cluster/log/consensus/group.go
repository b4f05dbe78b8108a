// Package consensus is one node's part in one replicated log: etcd's Raft, and the rules that keep it safe on
// disks that may be empty, old or damaged. internal/cluster/log/README.md explains those rules.
//
// It has no I/O, clock or goroutine. Its caller hands it ticks, messages and finished writes, and carries out its
// Output. So the simulation in its tests runs this very code, and a seed replays any run.
package consensus

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Config is what a Group needs of its node.
type Config struct {
	Node   string
	Disk   Disk
	Chance *rand.Rand // its numbers must not recur at another start
	// StampOf reads the time in a record's body. It is optional.
	StampOf func(body []byte) int64
}

// Disk reads entries that have been written.
type Disk interface {
	// Entries returns those from one index up to, but without, another. It stops early, though never before
	// the first, once it has maxBytes. If it cannot read them it does not return.
	Entries(from, to, maxBytes uint64) []*pb.Entry
}

// Message is Raft's or a copy's, from one node to another. It may be lost, late or doubled.
type Message struct {
	From, To string
	Raft     *pb.Message
}

// Output is what the caller must do.
type Output struct {
	Writes   []Write // in order, each whole or not at all; Written must follow each once it is synced
	Messages []Message
	Outcomes []Outcome
	News     []string // for the administrator
}

// Group is not safe for concurrent use.
type Group struct {
	config Config
	waived rule // by tests alone
	now    int  // in ticks since the start
	output Output

	state   State     // with every write that has been asked for
	durable State     // with those that are synced
	pending []pending // the difference, oldest first
	tail    tail
	recent  recent

	// raft is nil if there is no replica, or while it must be silent.
	raft    *raft.RawNode
	obeyed  *Roster           // raft's configuration: of the replica's epoch, and never newer than state.Roster
	nodeOf  map[uint64]string // by member
	leading *leadership       // nil unless raft leads

	hearing
	doubt
	election
	barrenness
	// settled is the commit index of one to two settleTicks ago, and settling the next.
	settled, settling uint64
}

// settleTicks is how far a replica may be behind, and count as keeping up.
const settleTicks = 5

// New starts from what the disk holds, which is zero if it is empty. recent lists the log's last proposals.
func New(config Config, saved State, recent []Logged) *Group {
	g := &Group{config: config, state: saved, durable: saved}
	g.hearing = hearing{life: g.nonce(), question: g.nonce(), heard: map[string]*heard{}}
	for _, logged := range recent {
		g.recent.add(logged)
	}
	return g
}

// Tick passes about 50 ms. A leader that is silent for patience ticks is replaced.
func (g *Group) Tick(patience int) {
	g.now++
	g.patience = patience
	if len(g.pending) == 0 {
		g.syncedAt = g.now
	}
	g.tend()
	if g.raft == nil {
		return
	}
	if g.now%settleTicks == 0 {
		g.settled, g.settling = g.settling, g.state.Commit
		g.tail.dropThrough(min(g.settled, g.state.Applied))
	}
	if g.leading != nil {
		g.lead()
	} else {
		g.await()
	}
	g.catchUp()
}

// Step takes a message from another node.
func (g *Group) Step(m Message) {
	switch {
	case m.Raft.GetType() >= msgAskCopy:
		g.stepCopy(m)
	case g.raft == nil, m.Raft.GetTo() != g.state.ID:
	case m.Raft.GetType() == pb.MsgReadIndex && g.leading == nil: // Raft would pass it on, and so seem to be its sender
	case g.overwhelmed():
	default:
		g.nodeOf[m.Raft.GetFrom()] = m.From
		g.contest(m.Raft)
	}
}

// Take returns what there is to do, once.
func (g *Group) Take() Output {
	output := g.output
	g.output = Output{}
	return output
}

// State includes writes that are still under way.
func (g *Group) State() State { return g.state }

func (g *Group) say(news string) { g.output.News = append(g.output.News, news) }

// nonce is never zero, nor one of the ids that Raft keeps for itself.
func (g *Group) nonce() uint64 { return g.config.Chance.Uint64()>>1 | 1 }
