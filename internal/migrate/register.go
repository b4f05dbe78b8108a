package migrate

import (
	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/sector"
)

// formerIDs is what the releases kept in place of a register, in a checkpoint's gob or a handover's JSON:
// a list on each vessel, and another on each note.
type formerIDs struct {
	Watch struct {
		Vessels []renamedVessel                  `json:"-"`
		Lost    []struct{ Vessel renamedVessel } `json:"-"`
		Book    struct {
			Entries []struct {
				UndoneMs int64    `json:"-"` // gob needs one field in common, and format 2 had no line
				Line     []string `json:"line"`
			} `json:"acts"`
		} `json:"book"`
	} `json:"watch"`
}

type renamedVessel struct {
	ID        string
	Was       []string
	RenamedMs int64
}

func (f *formerIDs) register(watch *alerts.Memory) {
	for _, v := range f.Watch.Vessels {
		watch.Register.Import(v.ID, v.Was, v.RenamedMs)
	}
	for _, l := range f.Watch.Lost {
		watch.Register.Import(l.Vessel.ID, l.Vessel.Was, l.Vessel.RenamedMs)
	}
	f.linkLines(watch)
	for _, v := range f.Watch.Vessels { // a list could hold an id that was in use again
		watch.Register.Apply(identity.Event{Kind: identity.Born, ID: v.ID})
	}
	f.keyNotes(&watch.Book)
}

// linkLines keeps the order in which each note's ids passed into each other, so that it can go back.
func (f *formerIDs) linkLines(watch *alerts.Memory) {
	for _, e := range f.Watch.Book.Entries {
		for k := 1; k < len(e.Line); k++ {
			watch.Register.Apply(identity.Event{Kind: identity.Joined, TimeMs: watch.TimeMs, ID: e.Line[k-1], Other: e.Line[k]})
		}
	}
}

// register gives a handover's watch the former ids of its vessels. Only a checkpoint has those, but for the notes' own.
func (h *handover) register(watch *alerts.Memory, saved *sector.Lasting) {
	if saved != nil {
		for i := range saved.Watch.Vessels {
			id := saved.Watch.Vessels[i].ID
			watch.Register.Import(id, saved.Watch.Register.Former(id), saved.Watch.TimeMs)
		}
	}
	h.former.linkLines(watch)
	for _, v := range h.Vessels {
		watch.Register.Apply(identity.Event{Kind: identity.Born, ID: v.ID})
	}
}

func (f *formerIDs) keyNotes(book *alerts.Book) {
	for k, e := range f.Watch.Book.Entries {
		if len(e.Line) > 0 {
			book.Entries[k].Vessel, book.Entries[k].Through = e.Line[0], append([]string(nil), e.Line[1:max(1, len(e.Line)-1)]...)
		}
	}
}
