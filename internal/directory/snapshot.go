package directory

import (
	"encoding/json"
	"hash/crc32"
	"slices"

	"coastpic/api"
)

// keptEntries are the newest, which stay though they no longer matter, so that their repeats are recognised.
const keptEntries = 4096

// Compact returns the state without the facts whose time is up, and without old acts that no longer matter.
// It drops no entry after the number that every sector has copied.
func (s State) Compact(nowMs, copied int64) State {
	s.Facts = slices.DeleteFunc(slices.Clone(s.Facts), func(f *Fact) bool { return f.forgotten(nowMs) })
	spent := s.spent(min(s.countThrough(copied), max(0, len(s.Entries)-keptEntries)))
	for e := range spent {
		s.DroppedOrder = max(s.DroppedOrder, e.Act.Order)
	}
	s.Entries = slices.DeleteFunc(slices.Clone(s.Entries), func(e *Entry) bool { return spent[e] })
	return s.withoutSpentMarks(copied)
}

// spent returns those of the first entries without which things would stand as they do.
func (s State) spent(count int) map[*Entry]bool {
	spent, undone, replaced, redrawn := map[*Entry]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for i, e := range slices.Backward(s.Entries) {
		act := &e.Act
		if act.Kind == api.Undo {
			undone[act.Undoes] = true
		}
		if i >= count {
			continue
		}
		superseded := replaced[act.ID] || act.Zone != nil && redrawn[act.Zone.ID]
		if superseded || undone[act.ID] || act.Kind == api.Undo || act.Kind == api.PutNote && act.Text == "" {
			spent[e] = true
		}
		if undone[act.ID] && !superseded {
			continue
		}
		for _, id := range act.Replaces {
			replaced[id] = true
		}
		if act.Zone != nil {
			redrawn[act.Zone.ID] = true
		}
	}
	return spent
}

// Part is a piece of a snapshot, which stands for all the records before it. A snapshot counts only if its parts directly follow
// the record at which it was taken. So a machine that starts there has the same state as one that has read everything.
type Part struct {
	After uint64 `json:"after"` // that record's sequence
	Sum   uint32 `json:"crc32"` // of all the parts, which tells two nodes' snapshots apart
	Index int    `json:"index"`
	Count int    `json:"count"`
	Bytes []byte `json:"bytes"`
}

// Snapshot returns the records of a state, for the sequences that follow one.
func (s State) Snapshot(after uint64) (records []Record) {
	text, _ := json.Marshal(s) // it came as JSON
	pieces, sum := slices.Collect(slices.Chunk(text, recordBytes)), crc32.ChecksumIEEE(text)
	for i, piece := range pieces {
		records = append(records, Record{Part: &Part{After: after, Sum: sum, Index: i, Count: len(pieces), Bytes: piece}})
	}
	return records
}

func (m *Machine) takePart(sequence uint64, p *Part) {
	if p.Index == 0 {
		m.parts = nil
	}
	if p.Index != len(m.parts) || sequence != p.After+1+uint64(p.Index) || p.Index > 0 && p.Sum != m.parts[0].Sum {
		m.parts = nil
		return
	}
	if m.parts = append(m.parts, p); len(m.parts) < p.Count {
		return
	}
	var text []byte
	for _, part := range m.parts {
		text = append(text, part.Bytes...)
	}
	var whole State
	if m.parts = nil; json.Unmarshal(text, &whole) == nil {
		m.State = whole
	}
}
