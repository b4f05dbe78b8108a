package book

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
)

// Linked gives the first version's book what that worked out anew each time, so that the same notes stand.
func (b Book) Linked() Book {
	b.Entries = slices.Clone(b.Entries)
	drawn, standing := map[string]bool{}, map[string][]*Entry{} // by the zone's id, and by the note's last holder
	for i := range b.Entries {
		e, replaces := &b.Entries[i], true
		switch e.Kind {
		case api.PutZone, api.RemoveZone:
			replaces, drawn[e.Zone.ID] = drawn[e.Zone.ID], true
		case api.PutNote:
			standing[e.HolderAt(calls.Now)] = e.link(standing[e.HolderAt(calls.Now)])
			replaces = len(e.Over) > 0
		}
		e.Irreversible = b.ActsDroppedMs != 0 && !replaces // or else it may have replaced one that was dropped
	}
	return b
}

// link takes the older notes that stand on a note's last holder, and returns those that stand after it.
func (e *Entry) link(standing []*Entry) []*Entry {
	e.Vessel, e.Over = e.HolderAt(e.EffectMs), nil
	isReplaced := func(older *Entry) bool { return older.HolderAt(e.EffectMs) == e.HolderAt(e.EffectMs) }
	for _, older := range standing {
		if isReplaced(older) {
			e.Over = append(e.Over, older.key())
		}
	}
	if e.UndoneMs != 0 {
		return standing
	}
	return append(slices.DeleteFunc(standing, isReplaced), e)
}
