// Package directory is what holds for the whole coast, as a pure function of the directory's log.
//
// It has two parts. Facts, such as a credential or a site's home, are keyed, and every node reads them from its own copy.
// Entries are people's acts in one order, and every sector copies them into its own log in that order.
//
// Any two states can be joined, in either order and any number of times. That one operation merges backups, restores
// them, takes in what earlier releases stored, and puts back what an admit gave up while some node still has it.
package directory

import (
	"slices"

	"coastpic/api"
)

// State is the directory after some record. It is never changed once made, so any goroutine may read it. The zero value is empty.
type State struct {
	Facts   []*Fact  `json:"facts,omitempty"`   // in order of kind and key
	Entries []*Entry `json:"entries,omitempty"` // in order of number
	// DroppedOrder is the highest order of an act that Compact has dropped. No act up to it is taken again.
	DroppedOrder int64 `json:"dropped_order,omitempty"`
}

// Empty reports whether the state holds nothing.
func (s State) Empty() bool { return len(s.Facts) == 0 && len(s.Entries) == 0 && s.DroppedOrder == 0 }

// Record is one change. It is made whole or not at all, and its writer reads the outcome from the state that follows.
type Record struct {
	// Unless refuses the record if the state has any of these facts, at their rank or a higher one.
	Unless []*Fact `json:"unless,omitempty"`
	// SeenOrder refuses the record if an act of a higher order has changed the zone or the note that Act changes.
	SeenOrder *int64 `json:"seen_order,omitempty"`

	Facts []*Fact  `json:"facts,omitempty"`
	Act   *api.Act `json:"act,omitempty"` // one with a known id is a repeat, and does nothing

	Recovered State `json:"recovered,omitzero"` // from outside the log, such as a backup
	Part      *Part `json:"part,omitempty"`
}

// Refuses reports whether one of a record's conditions fails.
func (s State) Refuses(r Record) bool {
	return slices.ContainsFunc(r.Unless, s.Has) || r.Act != nil && r.SeenOrder != nil && s.Rival(r.Act, *r.SeenOrder) != nil
}

// With returns the state after a record.
func (s State) With(stampMs int64, r Record) State {
	if s.Refuses(r) {
		return s
	}
	s = s.withFacts(r.Facts).withRecovered(stampMs, r.Recovered)
	if r.Act != nil && s.Entry(r.Act.ID) == nil {
		s = s.withAct(stampMs, *r.Act)
	}
	return s
}

// Machine applies a log's records, from its first or from the first part of any snapshot. The zero value is ready for either.
type Machine struct {
	State
	parts []*Part // of the snapshot that the last records have begun
}

// InSnapshot reports whether the last record was a part of a snapshot that has more.
func (m *Machine) InSnapshot() bool { return m.parts != nil }

// Apply takes the log's next record.
func (m *Machine) Apply(sequence uint64, stampMs int64, r Record) {
	if r.Part != nil {
		m.takePart(sequence, r.Part)
		return
	}
	m.State, m.parts = m.With(stampMs, r), nil
}
