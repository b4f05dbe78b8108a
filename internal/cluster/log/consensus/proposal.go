package consensus

import (
	"encoding/binary"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Proposal is an entry's data: its kind, an id by which repeats are known, and a body.
type Proposal []byte

const (
	recordKind = 'r'
	trimKind   = 't'
	bodyAt     = 1 + 8
)

// NewRecord joins the parts of a record's body.
func NewRecord(id uint64, parts ...[]byte) Proposal {
	return slices.Concat(append([][]byte{binary.BigEndian.AppendUint64([]byte{recordKind}, id)}, parts...)...)
}

// NewTrim drops the records before a sequence, on every replica.
func NewTrim(id, before uint64) Proposal {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{trimKind}, id), before)
}

// ID must be unique in the cluster, for ever.
func (p Proposal) ID() uint64 { return binary.BigEndian.Uint64(p[1:]) }

// Body returns a record's body, and false for a trim.
func (p Proposal) Body() ([]byte, bool) { return p[bodyAt:], p[0] == recordKind }

// Body returns a record's body, and false for any other entry.
func Body(e *pb.Entry) ([]byte, bool) {
	if kindOf(e) != recordKind {
		return nil, false
	}
	return e.Data[bodyAt:], true
}

// kindOf is zero for Raft's own entries.
func kindOf(e *pb.Entry) byte {
	if e.GetType() != pb.EntryNormal || len(e.Data) < bodyAt {
		return 0
	}
	return e.Data[0]
}

// Outcome answers a proposal. One that is not Committed may still be, so it is sent again under the same id.
type Outcome struct {
	To           string
	ID, Sequence uint64
	Committed    bool
}

// Request is a proposal, and the node that waits for its Outcome.
type Request struct {
	From string
	Proposal
}

// Propose asks this node, as the leader, to log some proposals. They share one write, and one message to each follower.
// An Outcome follows for each, unless this node dies.
func (g *Group) Propose(requests ...Request) {
	accepts := g.leading != nil && g.canSave() && (g.obeyed.Founded() || !g.keeps(foundWithAll))
	if accepts {
		g.logNew(requests)
	}
	for _, r := range requests {
		logged, found := g.recent.find(r.ID())
		if accepts && found {
			g.leading.waiting = append(g.leading.waiting, waiter{r.From, logged})
		} else {
			g.output.Outcomes = append(g.output.Outcomes, Outcome{To: r.From, ID: r.ID()})
		}
	}
	g.confirm()
}

// logNew leaves out the repeats. Raft may refuse the rest, all together.
func (g *Group) logNew(requests []Request) {
	var entries []*pb.Entry
	for i, r := range requests {
		_, repeat := g.recent.find(r.ID())
		repeat = repeat || slices.ContainsFunc(requests[:i], func(before Request) bool { return before.ID() == r.ID() })
		if !repeat || !g.keeps(dropRepeats) {
			entries = append(entries, &pb.Entry{Data: r.Proposal})
		}
	}
	if len(entries) > 0 && g.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(g.state.ID), Entries: entries}) == nil {
		g.advance()
	}
}

type waiter struct {
	node string
	Logged
}

// confirm answers as soon as a majority has a proposal, whether or not this node's disk is among them.
func (g *Group) confirm() {
	if g.leading == nil {
		return
	}
	saved := g.countSaved()
	g.leading.waiting = slices.DeleteFunc(g.leading.waiting, func(w waiter) bool {
		committed := w.Index <= saved
		if committed {
			g.output.Outcomes = append(g.output.Outcomes, Outcome{w.node, w.ID, w.Sequence, true})
		}
		return committed
	})
}

func (g *Group) applyTrim(e *pb.Entry) {
	before := min(binary.BigEndian.Uint64(e.Data[bodyAt:]), g.state.SequenceAt(e.GetIndex())+1)
	if before > g.state.Trimmed+1 {
		g.state.trimThrough(g.state.IndexOf(before - 1))
		g.save()
	}
}

// Logged is where a proposal stands in a log.
type Logged struct{ ID, Index, Sequence uint64 }

// Logged returns false for Raft's own entries.
func (s Shape) Logged(e *pb.Entry) (Logged, bool) {
	if kindOf(e) == 0 {
		return Logged{}, false
	}
	return Logged{Proposal(e.Data).ID(), e.GetIndex(), s.SequenceAt(e.GetIndex())}, true
}

// Remembered is how many of a log's last proposals are sure to be known as repeats, unless they have been trimmed.
const Remembered = 16384

// recent holds a log's last proposals by id, in two generations of which the older is dropped whole.
type recent struct{ newer, older map[uint64]Logged }

func (r *recent) add(logged Logged) {
	if r.newer == nil || len(r.newer) >= Remembered {
		r.newer, r.older = map[uint64]Logged{}, r.newer
	}
	r.newer[logged.ID] = logged
}

func (r *recent) find(id uint64) (Logged, bool) {
	logged, found := r.newer[id]
	if !found {
		logged, found = r.older[id]
	}
	return logged, found
}

func (r *recent) dropAfter(index uint64) {
	after := func(_ uint64, logged Logged) bool { return logged.Index > index }
	maps.DeleteFunc(r.newer, after)
	maps.DeleteFunc(r.older, after)
}
