package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// State is all that a node saves of a log, besides its entries.
type State struct {
	Writes uint64  // how many this disk has had
	Roster *Roster // the newest heard of. It outlives the replica, and is never nil beside one
	Replica
	Unproven Unproven `json:",omitzero"` // the last that this node has taken part in
}

// Replica is a node's copy of a log. It is zero if the node has none.
type Replica struct {
	ID              uint64
	Epoch           Epoch
	Term, Vote      uint64
	Commit, Applied uint64 // Base.Index ≤ Applied ≤ Commit ≤ Last.Index
	Shape
	Trust Trust
}

// Trust says whether a replica may have forgotten what it acknowledged, or whom it voted for.
type Trust int

// Whoever opens a disk must lower the Trust of its replicas, and sync that, unless it can prove the disk current.
const (
	Trusted Trust = iota
	Doubted       // it may have forgotten
	Old           // it has
)

// Write is one change to a disk. Entries outside its State's shape are no longer needed.
type Write struct {
	State   State
	Entries []*pb.Entry
}

// pending is a write under way, and the messages that must not leave before it is synced.
type pending struct {
	state State
	held  []*pb.Message
}

func (g *Group) save(entries ...*pb.Entry) {
	g.state.Writes++
	g.pending = append(g.pending, pending{state: g.state})
	g.output.Writes = append(g.output.Writes, Write{g.state, entries})
}

// Written says that the oldest writes under way are synced.
func (g *Group) Written(writes int) {
	done := g.pending[:writes]
	g.pending, g.syncedAt = g.pending[writes:], g.now
	for _, p := range done {
		g.durable = p.state
		g.deliver(p.held...)
	}
	g.advance()
	g.confirm()
	g.tend()
}

// afterSync delivers messages once all that has been asked of the disk is done.
func (g *Group) afterSync(messages ...*pb.Message) {
	if len(g.pending) == 0 {
		g.deliver(messages...)
		return
	}
	last := &g.pending[len(g.pending)-1]
	last.held = append(last.held, messages...)
}

// overwhelmed bounds the answers that wait for a stalled disk. The leader bounds the entries.
func (g *Group) overwhelmed() bool {
	const mostHeld = 4 * maxInflightMessages
	return g.leading == nil && len(g.pending) > 0 && len(g.pending[len(g.pending)-1].held) > mostHeld
}
