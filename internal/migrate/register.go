package migrate

import (
	"coastpic/internal/alerts"
	"coastpic/internal/identity"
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
	for _, v := range f.Watch.Vessels { // a list could hold an id that was in use again
		watch.Register.Apply(identity.Event{Kind: identity.Born, ID: v.ID})
	}
	f.keyNotes(&watch.Book)
}

func (f *formerIDs) keyNotes(book *alerts.Book) {
	for k, e := range f.Watch.Book.Entries {
		if len(e.Line) > 0 {
			book.Entries[k].Vessel, book.Entries[k].Through = e.Line[0], append([]string(nil), e.Line[1:max(1, len(e.Line)-1)]...)
		}
	}
}
