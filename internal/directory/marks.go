package directory

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/marks"
)

// withoutSpentMarks drops the old entries that a sector's marks would drop. A list may take 200 kB, so the newer of those lose their members.
// It reuses the list of entries.
func (s State) withoutSpentMarks(copied int64) State {
	acts := make([]api.Act, s.countThrough(copied))
	for i := range acts {
		acts[i] = s.Entries[i].Act
	}
	needed, old, kept := marks.Needed(acts).ByID(), len(s.Entries)-keptEntries, s.Entries[:0]
	for i, e := range s.Entries {
		switch {
		case i >= len(acts) || needed[e.Act.ID] != nil || !slices.Contains(marks.Kinds, e.Act.Kind):
			kept = append(kept, e)
		case i < old:
			s.DroppedOrder = max(s.DroppedOrder, e.Act.Order)
		default:
			kept = append(kept, &Entry{Number: e.Number, Act: marks.Emptied(e.Act)})
		}
	}
	s.Entries = kept
	return s
}
