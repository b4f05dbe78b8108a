package directory

import (
	"slices"
	"sort"

	"coastpic/api"
)

// Entry is an act that every sector copies: a change of a zone, a note or a site, a merge, a split or an undo.
type Entry struct {
	// Number rises through the entries, and a sector remembers only the last that it has copied. It is no less than the
	// record's stamp, so it also rises past those of a log that has been lost.
	Number int64   `json:"number"`
	Act    api.Act `json:"act"`
	Home   string  `json:"home,omitempty"` // put_site: the sector that takes the site, if none has it
}

// Newest returns the number of the last entry, or 0.
func (s State) Newest() int64 {
	if len(s.Entries) == 0 {
		return 0
	}
	return s.Entries[len(s.Entries)-1].Number
}

// Entry returns that of the act with an id, or nil.
func (s State) Entry(id string) *Entry {
	for _, e := range slices.Backward(s.Entries) {
		if e.Act.ID == id {
			return e
		}
	}
	return nil
}

// After returns the entries that follow a number.
func (s State) After(number int64) []*Entry { return s.Entries[s.countThrough(number):] }

// Before returns the number of the last entry below a number, or 0.
func (s State) Before(number int64) int64 {
	return State{Entries: s.Entries[:s.countThrough(number-1)]}.Newest()
}

func (s State) countThrough(number int64) int {
	return sort.Search(len(s.Entries), func(i int) bool { return s.Entries[i].Number > number })
}

// Rival returns the newest other act above an order that changes the same zone or note as an act, or nil.
func (s State) Rival(act *api.Act, seenOrder int64) *api.Act {
	for _, e := range slices.Backward(s.Entries) {
		if e.Act.Order > seenOrder && e.Act.ID != act.ID && haveOneSubject(&e.Act, act) {
			return &e.Act
		}
	}
	return nil
}

// Predecessor returns the newest other act that changes the same zone or note as an act, and that no undo up to an order has struck out.
func (s State) Predecessor(act *api.Act, seenOrder int64) *api.Act {
	undone := map[string]bool{}
	for _, e := range slices.Backward(s.Entries) {
		if e.Act.Kind == api.Undo && e.Act.Order <= seenOrder {
			undone[e.Act.Undoes] = true
		}
		if e.Act.ID != act.ID && !undone[e.Act.ID] && haveOneSubject(&e.Act, act) {
			return &e.Act
		}
	}
	return nil
}

func haveOneSubject(a, b *api.Act) bool {
	if a.Zone != nil && b.Zone != nil {
		return a.Zone.ID == b.Zone.ID
	}
	return a.Kind == api.PutNote && b.Kind == api.PutNote &&
		slices.EqualFunc(a.Tracks, b.Tracks, func(x, y api.Sighting) bool { return x.ID == y.ID })
}

func (s State) withAct(stampMs int64, act api.Act) State {
	act.Order = max(act.Order, stampMs, s.Newest()+1, s.DroppedOrder+1)
	e := &Entry{Number: act.Order, Act: act}
	if act.Site != nil {
		e.Home = s.Fact(Home, act.Site.ID).Text()
	}
	s.Entries = append(slices.Clip(s.Entries), e)
	return s
}
