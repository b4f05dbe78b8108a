package book

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/marks"
)

// MostSpent acknowledgements, and as many other acts, stay in the book after they have ceased to matter.
const MostSpent = 4096

// Entry is an operator's act in the book.
type Entry struct {
	api.Act
	UndoneMs int64 `json:"undone_ms,omitempty"`
	// Irreversible means that the book has dropped what it replaced, so that an undo could not bring that back.
	Irreversible bool `json:"irreversible,omitempty"`
	// Marked means that it is among the sector's marks.
	Marked bool `json:"marked,omitempty"`

	// A note is on the vessel that had this MMSI, if any, and has had these ids.
	MMSI     uint32    `json:"mmsi,omitempty"`
	Holdings []Holding `json:"holdings,omitempty"`
	// Vessel is the id that a note's own vessel had when it was written. The register says what has become of it.
	Vessel string `json:"vessel,omitempty"`
	// Through is the newest ids between that and its holder. A note outlasts what the register remembers of them.
	Through []string `json:"through,omitempty"`
	// FoundMs is when a note last went to a track by its MMSI alone.
	FoundMs int64 `json:"found_ms,omitempty"`
	// SeenAbroadMs is when another sector saw a note's ship, while this one had a namesake.
	SeenAbroadMs int64 `json:"seen_abroad_ms,omitempty"`
	// Over is the notes that a note was written over.
	Over []actKey `json:"over,omitempty"`
	// Restored is those that it was written over until a merge was undone.
	Restored []restored `json:"restored,omitempty"`
	// OnEither means that it was written on a merged track whose vessels have since been parted.
	OnEither bool `json:"on_either,omitempty"`
	// DoubtedMs is since when a note may be on another vessel than it was meant for, or 0.
	DoubtedMs int64 `json:"doubted_ms,omitempty"`
	// Doubts are when earlier ones began and ended.
	Doubts [][2]int64 `json:"doubts,omitempty"`
}

// actKey tells acts apart even where a recording uses an id again.
type actKey struct {
	ID       string `json:"id"`
	EffectMs int64  `json:"effect_ms"`
}

func (e *Entry) key() actKey { return actKey{e.ID, e.EffectMs} }

// acknowledged returns the ids of an acknowledgement's alerts.
func (e *Entry) acknowledged() []string { return slices.Concat([]string{e.Alert}, e.Folded, e.Also) }

func (e *Entry) isInForce(atMs int64) bool {
	return e.EffectMs <= atMs && (e.UndoneMs == 0 || e.UndoneMs > atMs)
}

// WithActs returns the book with an entry for each new act, in the coast's order.
func (b Book) WithActs(acts []api.Act, f *fleet.Fleet) Book {
	if len(acts) == 0 {
		return b
	}
	b.Entries = slices.Clone(b.Entries)
	for _, act := range acts {
		place := b.placeFor(&act)
		if place > 0 && act.Order != 0 && b.Entries[place-1].Compare(&act) == 0 {
			continue // a repeat that has outlived its receipt
		}
		b.Entries = slices.Insert(b.Entries, place, Entry{Act: act})
		switch e := &b.Entries[place]; {
		case act.SetAside != "":
			e.UndoneMs = act.EffectMs
		case act.Kind == api.PutNote:
			e.attach(f)
			b.writeOver(place, f.Register)
		case act.Kind == api.Undo:
			b.strikeOut(act.Undoes, act.EffectMs)
			b.restoreUndone(b.find(act.Undoes))
		case act.Kind == api.Split:
			b.restoreSplit(e)
		}
	}
	b.dropSpent()
	return b
}

// placeFor keeps the book in the coast's order, so that sectors agree however their logs differ. An act with no order goes last.
func (b *Book) placeFor(act *api.Act) int {
	place := len(b.Entries)
	for act.Order != 0 && place > 0 && b.Entries[place-1].Compare(act) > 0 {
		place--
	}
	return place
}

// find returns the newest act with an id, or nil.
func (b *Book) find(id string) *Entry {
	for i := len(b.Entries) - 1; i >= 0; i-- {
		if b.Entries[i].ID == id {
			return &b.Entries[i]
		}
	}
	return nil
}

// Act returns the newest act with an id.
func (b *Book) Act(id string) (act api.Act, listed bool) {
	if e := b.find(id); e != nil {
		return e.Act, true
	}
	return act, false
}

func (b *Book) strikeOut(id string, timeMs int64) {
	if e := b.find(id); e != nil && e.UndoneMs == 0 && !e.Irreversible {
		e.UndoneMs = timeMs
	}
}

// Without returns the book as it would be if an act were undone, or says why that cannot be.
func (b Book) Without(id string) (Book, error) {
	switch e := b.find(id); {
	case e == nil:
	case e.Kind == api.Undo:
		return b, errors.New("an undo cannot be undone: do the act again")
	case e.Irreversible && e.UndoneMs == 0:
		return b, errors.New("the act is too old to be undone, since what it replaced is no longer kept: change or remove its zone or note instead")
	default:
		b.Entries = slices.Clone(b.Entries)
		b.strikeOut(id, e.EffectMs)
	}
	return b, nil
}

// successors gives, for each entry, the place of the first act that had replaced it by a time, or 0.
func (b *Book) successors(atMs int64) []int {
	successors, ofZone, ofNote := make([]int, len(b.Entries)), map[string]int{}, map[actKey]int{}
	for i := len(b.Entries) - 1; i >= 0; i-- {
		e, own := &b.Entries[i], 0
		if e.isInForce(atMs) {
			own = i
		}
		switch e.Kind {
		case api.PutZone, api.RemoveZone:
			successors[i] = ofZone[e.Zone.ID]
			ofZone[e.Zone.ID] = cmp.Or(own, successors[i])
		case api.PutNote:
			successors[i] = ofNote[e.key()]
			for _, older := range e.overAt(atMs) {
				ofNote[older] = cmp.Or(own, successors[i], ofNote[older])
			}
		}
	}
	return successors
}

// dropSpent forgets the acts that have been spent for longest. One that was replaced a moment ago is kept, however old it is.
func (b *Book) dropSpent() {
	if len(b.Entries) <= MostSpent {
		return
	}
	successors, dropped := b.successors(calls.Now), map[int]bool{}
	for _, spent := range b.spent(successors) {
		slices.SortFunc(spent, func(i, j int) int { return cmp.Or(max(i, successors[i])-max(j, successors[j]), i-j) })
		for _, i := range spent[:max(0, len(spent)-MostSpent)] {
			b.noteDropped(i, successors[i])
			dropped[i] = true
		}
	}
	kept := b.Entries[:0]
	for i := range b.Entries {
		if !dropped[i] {
			kept = append(kept, b.Entries[i])
		}
	}
	b.Entries = kept
}

func (b *Book) noteDropped(place, successor int) {
	e := &b.Entries[place]
	mattered := max(e.EffectMs, e.UndoneMs)
	if successor != 0 {
		next := &b.Entries[successor]
		next.Irreversible, mattered = next.Irreversible || e.UndoneMs == 0, max(mattered, next.EffectMs)
	}
	if e.Kind != api.Acknowledge {
		b.DroppedOrder = max(b.DroppedOrder, e.Order)
	}
	b.ActsDroppedMs, b.DroppedMs = max(b.ActsDroppedMs, mattered), max(b.DroppedMs, mattered)
}

// spent returns the places of the acts without which things would stand as they do: the acknowledgements, and the rest.
func (b *Book) spent(successors []int) (spent [2][]int) {
	unacknowledged, rulings := make(map[string]bool, len(b.Raised)), 0
	for _, alert := range b.Raised {
		unacknowledged[alert.ID] = true
	}
	for i := range b.Entries {
		e, before := &b.Entries[i], len(unacknowledged)
		if e.Kind == api.Acknowledge && e.UndoneMs == 0 {
			for _, id := range e.acknowledged() {
				delete(unacknowledged, id)
			}
		}
		if e.Kind == api.Acknowledge && len(unacknowledged) == before {
			spent[0] = append(spent[0], i)
		}
	}
	replaced := map[string]bool{}
	for i := len(b.Entries) - 1; i >= 0; i-- {
		e := &b.Entries[i]
		needed := e.UndoneMs == 0 && successors[i] == 0 && b.leavesSomething(e)
		if e.Kind == api.Merge || e.Kind == api.Split {
			for _, id := range e.Replaces {
				replaced[id] = true
			}
			if needed = e.UndoneMs == 0 && !replaced[e.ID] && rulings < KeptRulings; needed {
				rulings++
			}
		}
		if !needed && e.Kind != api.Acknowledge {
			spent[1] = append(spent[1], i)
		}
	}
	return spent
}

// leavesSomething reports whether an act is a mark, a zone or a note, or keeps out a zone of the coast file.
func (b *Book) leavesSomething(e *Entry) bool {
	if e.Kind == api.RemoveZone {
		return slices.ContainsFunc(b.CoastZones, func(z api.Zone) bool { return z.ID == e.Zone.ID })
	}
	return e.Marked || e.Kind == api.PutZone || e.Kind == api.PutNote && e.Text != ""
}

// InForce yields the acts of some kinds that had taken effect by a time, and were not undone by then.
func (b *Book) InForce(atMs int64, kinds ...api.ActKind) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for i := range b.Entries {
			if e := &b.Entries[i]; e.isInForce(atMs) && slices.Contains(kinds, e.Kind) && !yield(e) {
				return
			}
		}
	}
}

// Acts returns what operators did, oldest first.
func (b *Book) Acts() []api.Act {
	acts := make([]api.Act, len(b.Entries))
	for i := range acts {
		acts[i] = b.Entries[i].Act
	}
	return acts
}

// SettleMarks has a book that is not yet shared keep the acts that the marks keep. Of a list that they have dropped, it keeps no members.
func (b *Book) SettleMarks(all marks.Marks) {
	kept := all.ByID()
	for i := range b.Entries {
		e := &b.Entries[i]
		if !slices.Contains(marks.Kinds, e.Kind) {
			continue
		}
		mark := kept[e.ID]
		if e.Marked, e.Irreversible = mark != nil, mark == nil || mark.Settled; mark == nil {
			e.Act = marks.Emptied(e.Act)
		}
	}
}
