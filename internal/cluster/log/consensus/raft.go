package consensus

import (
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

const (
	// quorumTicks is how often a leader checks that a majority still answers it, while the patience is briskPatience.
	quorumTicks, briskPatience = 6, 8

	// These bound a leader's memory, and what a slow follower holds for its disk.
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 512
	maxInflightBytes    = 8 << 20
	maxUncommittedBytes = 64 << 20
)

// quiet says nothing, and still panics when Raft does.
type quiet struct{ *raft.DefaultLogger }

func (quiet) Infof(string, ...any) {}

// open starts Raft under the newest roster. No write may be under way.
func (g *Group) open() {
	g.nodeOf = map[uint64]string{}
	g.obey(g.state.Roster)
	g.raft = must(raft.NewRawNode(&raft.Config{
		ID: g.state.ID, Storage: storage{g}, Applied: g.state.Applied, AsyncStorageWrites: true,
		Logger:        quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
		HeartbeatTick: 1, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: maxInflightBytes,
		StepDownOnRemoval: g.keeps(resignIfRemoved), // none proposes its own removal, but one may inherit it
	}))
	g.timer, g.openedWith = g.soon(), g.state.Last.Index
	g.advance()
}

// silence stops Raft, and forgets what it had yet to say.
func (g *Group) silence() {
	g.resign()
	g.raft, g.doubt, g.settled, g.settling = nil, doubt{}, 0, 0
	for i := range g.pending {
		g.pending[i].held = nil
	}
}

func (g *Group) obey(roster *Roster) {
	if g.current && !g.short() {
		g.saved = g.state.Applied // it has been shown
	}
	g.obeyed = roster
	for _, m := range roster.Members {
		g.nodeOf[m.ID] = m.Node
	}
	if roster.Compare(g.state.Roster) > 0 {
		g.state.Roster = roster
	}
}

// advance does all that Raft asks for. It follows every call that may change Raft.
func (g *Group) advance() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.changeRole(ready.SoftState)
		}
		var votes []*pb.Message
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case kind == pb.MsgStorageAppend:
				g.store(m)
			case kind == pb.MsgStorageApply:
				g.apply(m)
			case kind == pb.MsgVote && g.keeps(syncBeforeStanding):
				// Raft would ask at once. But a candidate that wins, and forgets in a crash that it stood, can win that term again.
				votes = append(votes, m)
			default:
				g.deliver(m)
			}
		}
		g.afterSync(votes...)
		for _, read := range ready.ReadStates {
			g.hearFreshCommit(read)
		}
		g.confirm()
	}
}

func (g *Group) deliver(messages ...*pb.Message) {
	for _, m := range messages {
		if m.GetTo() == g.state.ID {
			_ = g.raft.Step(m) // it refuses only what no longer concerns it
			continue
		}
		if g.probesWithData(m) {
			m.Entries = nil // Raft probes again at every heartbeat that is answered, which with records would flood a slow link
		}
		g.output.Messages = append(g.output.Messages, Message{g.config.Node, g.nodeOf[m.GetTo()], m})
		if m.GetType() == pb.MsgSnap {
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // if it is lost, the next append is refused
		}
	}
}

func (g *Group) probesWithData(m *pb.Message) bool {
	hasData := func(e *pb.Entry) bool { return len(e.Data) > 0 }
	return m.GetType() == pb.MsgApp && slices.ContainsFunc(m.Entries, hasData) && g.progress(m.GetTo()).State == tracker.StateProbe
}

// progress is what a leader knows of a member.
func (g *Group) progress(id uint64) (found tracker.Progress) {
	g.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member == id {
			found = progress
		}
	})
	return found
}

// store writes what must be synced. A commit index alone waits for the next write.
func (g *Group) store(m *pb.Message) {
	changed := len(m.Entries) > 0
	if m.Term != nil {
		if m.GetTerm() != g.state.Term || m.GetVote() != g.state.Vote {
			changed = true
			g.noteVote(m.GetVote())
		}
		g.state.Term, g.state.Vote, g.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if m.Snapshot != nil {
		changed = true
		g.restore(m.Snapshot)
	}
	if len(m.Entries) > 0 {
		g.append(m.Entries)
	}
	if changed {
		g.save(m.Entries...)
	}
	g.afterSync(m.Responses...)
}

func (g *Group) append(entries []*pb.Entry) {
	if first := entries[0].GetIndex(); first <= g.state.Last.Index {
		g.recent.dropAfter(first - 1)
	}
	g.tail.put(entries)
	for _, e := range entries {
		g.state.put(e)
		if logged, is := g.state.Logged(e); is {
			g.recent.add(logged)
		}
	}
}

// apply acts on entries that are committed, and on this disk.
func (g *Group) apply(m *pb.Message) {
	for _, e := range m.Entries {
		g.state.Applied = e.GetIndex()
		if e.GetType() == pb.EntryConfChangeV2 {
			g.applyRoster(e)
		} else if kindOf(e) == trimKind {
			g.applyTrim(e)
		}
	}
	g.deliver(m.Responses...)
}

// applyRoster passes over changes of other epochs, and those that this replica heard of before it got their entries.
func (g *Group) applyRoster(e *pb.Entry) {
	change := new(pb.ConfChangeV2)
	roster := decode[Roster](must(change, proto.Unmarshal(e.Data, change)).GetContext())
	roster.Index = e.GetIndex()
	if roster.Epoch == g.obeyed.Epoch && roster.Index > g.obeyed.Index {
		g.raft.ApplyConfChange(change)
		g.obey(roster)
		g.save()
	}
}
