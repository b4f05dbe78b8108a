package directory

import (
	"encoding/json"
	"slices"
	"sync"
)

// Beyond returns what a state has, and another lacks and has not dropped.
func (s State) Beyond(other State) State {
	beyond, has := State{Facts: other.Lacking(s.Facts)}, sync.OnceValue(other.ids)
	for _, e := range s.Entries {
		if !has()[e.Act.ID] && e.Act.Order > other.DroppedOrder {
			beyond.Entries = append(beyond.Entries, e)
		}
	}
	if s.DroppedOrder > other.DroppedOrder {
		beyond.DroppedOrder = s.DroppedOrder
	}
	return beyond
}

func (s State) ids() map[string]bool {
	ids := make(map[string]bool, len(s.Entries))
	for _, e := range s.Entries {
		ids[e.Act.ID] = true
	}
	return ids
}

// Plus returns the state with what it lacks of another, or of a part of one.
func (s State) Plus(more State) State { return s.withRecovered(0, more) }

// Join returns all that two whole states have, less what either has dropped.
func Join(a, b State) State {
	if a.DroppedOrder < b.DroppedOrder {
		return b.Plus(a)
	}
	return a.Plus(b)
}

// withRecovered keeps each act's order. It keeps an entry's number too if that follows the last, so that a sector which
// has copied it need not do so again. Any other goes to the end, where every sector meets it.
func (s State) withRecovered(stampMs int64, recovered State) State {
	if recovered.Empty() {
		return s
	}
	recovered = recovered.Beyond(s)
	s = s.withFacts(recovered.Facts)
	s.Entries, s.DroppedOrder = slices.Clip(s.Entries), max(s.DroppedOrder, recovered.DroppedOrder)
	for _, e := range recovered.Entries {
		if e.Number <= s.Newest() {
			e = &Entry{Number: max(stampMs, s.Newest()+1), Act: e.Act, Home: e.Home}
		}
		s.Entries = append(s.Entries, e)
	}
	return s
}

// recordBytes is about the most that one record holds of a state, so that none holds up the other logs.
const recordBytes = 128 << 10

// Recovery returns the records that bring a state into a log. They must be logged in order, but others may come between.
func (s State) Recovery() []Record {
	records, bytes := []Record{{}}, 0
	roomFor := func(item any) *State {
		text, _ := json.Marshal(item) // it came as JSON
		if bytes += len(text); bytes > recordBytes {
			records, bytes = append(records, Record{}), len(text)
		}
		return &records[len(records)-1].Recovered
	}
	var marks []*Fact // they speak for all the rest, so they go last
	for _, f := range s.Facts {
		if f.Kind == Imported || f.Kind == Listing {
			marks = append(marks, f)
			continue
		}
		part := roomFor(f)
		part.Facts = append(part.Facts, f)
	}
	for _, e := range s.Entries {
		part := roomFor(e)
		part.Entries = append(part.Entries, e)
	}
	last := roomFor(marks)
	last.Facts, last.DroppedOrder = append(last.Facts, marks...), s.DroppedOrder
	return records
}
