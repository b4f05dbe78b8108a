package consensus

import (
	"cmp"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Position names an entry.
type Position struct{ Term, Index uint64 }

// compare orders the ends of logs as Raft's votes do.
func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Shape is a log without its bytes. It gives each entry's term, and each record's sequence. Sequences count records
// alone, so readers never see the entries that elections, moves and trims add.
type Shape struct {
	Base    Position // of the last entry that is no longer kept. Zero only in a replica that has had nothing
	Trimmed uint64   // the sequence of the last record that is no longer kept
	Last    Position
	// Marks are the kept entries that are not records, in order. Each term begins with one. Shapes share the
	// slice, so it is replaced and never changed.
	Marks []Position `json:",omitempty"`
}

func (s Shape) marksThrough(index uint64) int {
	return sort.Search(len(s.Marks), func(i int) bool { return s.Marks[i].Index > index })
}

// TermAt takes an index from Base to Last, as do the methods below.
func (s Shape) TermAt(index uint64) uint64 {
	if marks := s.marksThrough(index); marks > 0 {
		return s.Marks[marks-1].Term
	}
	return s.Base.Term
}

// SequenceAt returns the sequence of the last record at or before an index.
func (s Shape) SequenceAt(index uint64) uint64 {
	return s.Trimmed + index - s.Base.Index - uint64(s.marksThrough(index))
}

// next returns the sequence after the last record, or zero in a replica that has had nothing.
func (s Shape) next() uint64 {
	if s.Last.Index == 0 {
		return 0
	}
	return s.SequenceAt(s.Last.Index) + 1
}

// IndexOf takes the sequence of a kept record.
func (s Shape) IndexOf(sequence uint64) uint64 {
	marksBefore := sort.Search(len(s.Marks), func(i int) bool { return s.SequenceAt(s.Marks[i].Index) >= sequence })
	return s.Base.Index + sequence - s.Trimmed + uint64(marksBefore)
}

// put ends the log with an entry, in place of any at or after its index.
func (s *Shape) put(e *pb.Entry) {
	s.Last = Position{e.GetTerm(), e.GetIndex()}
	s.Marks = slices.Clip(s.Marks[:s.marksThrough(e.GetIndex()-1)])
	if kindOf(e) != recordKind {
		s.Marks = append(s.Marks, s.Last)
	}
}

func (s *Shape) trimThrough(index uint64) {
	*s = Shape{Position{s.TermAt(index), index}, s.SequenceAt(index), s.Last, s.Marks[s.marksThrough(index):]}
}
