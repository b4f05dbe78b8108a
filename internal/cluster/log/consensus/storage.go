package consensus

import (
	"encoding/json"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storage is how Raft reads a replica. It includes the writes under way, which Raft keeps apart by itself.
type storage struct{ *Group }

// snapshot goes with the position at which a log was trimmed, to a replica that ends before it. It is tiny: the
// records that are kept follow as ordinary entries. Its roster is the sender's, and so may be newer than its position.
type snapshot struct {
	Trimmed uint64
	Roster  *Roster
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}, s.obeyed.confState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.state.Base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.state.Last.Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.state.Base.Index:
		return 0, raft.ErrCompacted
	case index > s.state.Last.Index:
		return 0, raft.ErrUnavailable
	}
	return s.state.TermAt(index), nil
}

func (s storage) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from <= s.state.Base.Index {
		return nil, raft.ErrCompacted
	}
	if entries := s.Cached(from, to, maxBytes); entries != nil {
		return entries, nil
	}
	return s.config.Disk.Entries(from, to, maxBytes), nil
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{
		Data:     must(json.Marshal(snapshot{s.state.Trimmed, s.obeyed})),
		Metadata: &pb.SnapshotMetadata{Term: new(s.state.Base.Term), Index: new(s.state.Base.Index), ConfState: s.obeyed.confState()},
	}, nil
}

func (g *Group) restore(from *pb.Snapshot) {
	content := decode[snapshot](from.GetData())
	g.beginAt(Position{from.GetMetadata().GetTerm(), from.GetMetadata().GetIndex()}, content.Trimmed)
	g.obey(content.Roster)
}

// beginAt drops every entry, for a log that was trimmed at a committed position.
func (g *Group) beginAt(base Position, trimmed uint64) {
	g.recent.dropAfter(g.state.Applied)
	g.state.Shape, g.state.Applied, g.tail = Shape{Base: base, Trimmed: trimmed, Last: base}, base.Index, nil
}

// LastRecord returns the body of the last record that the replica keeps, committed or not.
func (g *Group) LastRecord() ([]byte, bool) {
	if g.state.next() <= g.state.Trimmed+1 {
		return nil, false
	}
	index := g.state.IndexOf(g.state.next() - 1)
	return Body(must(storage{g}.Entries(index, index+1, 1))[0])
}
