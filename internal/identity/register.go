// Package identity answers which vessel an id means. The tracker says what has happened to its vessels, and a Register applies that.
//
// A vessel is the ids that lead to one present id. So any id that it has had is a key to it that never changes, and
// notes, alerts and trails keep the one that they began with.
package identity

import (
	"cmp"
	"iter"
	"slices"
)

// MostFormerIDs are remembered for a vessel.
const MostFormerIDs = 16

// Register links each id that has left the picture to the one that its vessel went on under. An id that has never changed takes no room,
// and an event costs the same however many there are. It is a value: to change a copy leaves the original as it was. Its zero value is empty.
type Register struct{ Entries table }

// Apply takes one event. One that says nothing of what ids mean is passed over.
func (r *Register) Apply(e Event) {
	switch e.Kind {
	case Born:
		if own := r.Entries.get(e.ID); own.Into != "" && !own.Joined {
			r.remove(e.ID) // the ids before it stay with the vessel, which has gone on under another
		} else {
			r.unlink(e.ID)
		}
	case Renamed, Joined:
		r.link(e.ID, Link{Into: e.Other, FromMs: e.TimeMs, Joined: e.Kind == Joined})
	case Parted:
		if r.Entries.get(e.ID).Into != "" {
			r.link(e.ID, Link{Into: e.Other, FromMs: e.TimeMs})
		}
	case Left:
		r.unlink(e.ID)
	case Lost:
		if r.Entries.get(e.ID).Into == "" {
			for _, id := range r.Former(e.ID) {
				r.remove(id)
			}
		}
	}
}

// Present returns the id that an id's vessel now has, or had last.
func (r Register) Present(id string) string {
	for e := r.Entries.get(id); e.Into != ""; e = r.Entries.get(id) {
		id = e.Into
	}
	return id
}

// At returns the id that an id's vessel had come to have by a time.
func (r Register) At(id string, timeMs int64) string {
	for e := r.Entries.get(id); e.Into != "" && e.FromMs <= timeMs; e = r.Entries.get(id) {
		id = e.Into
	}
	return id
}

// Line returns an id, and each that its vessel has passed into and not come back from.
func (r Register) Line(id string) (line []string) {
	for ; id != ""; id = r.Entries.get(id).Into {
		line = append(line, id)
	}
	return line
}

// Leads reports whether one id is another, or has passed into it.
func (r Register) Leads(id, to string) bool { return slices.Contains(r.Line(id), to) }

// Former returns the ids that have passed into one, oldest first.
func (r Register) Former(id string) (ids []string) {
	for _, former := range r.Entries.get(id).Former {
		ids = append(append(ids, r.Former(former)...), former)
	}
	return ids
}

// AllFormer yields every id that has passed into another.
func (r Register) AllFormer() iter.Seq[string] {
	return func(yield func(string) bool) {
		for e := range r.Entries.all() {
			if e.Into != "" && !yield(e.ID) {
				return
			}
		}
	}
}

// Import enters a vessel of which only the former ids are known, oldest first. Any that lead elsewhere already stay as they are.
func (r *Register) Import(id string, was []string, renamedMs int64) {
	for _, former := range was {
		if r.Present(former) == former {
			r.link(former, Link{Into: id, FromMs: renamedMs})
		}
	}
}

// Transfer is a vessel's entry, as it passes from one register to another.
type Transfer struct {
	ID  string   `json:"id"`
	Was []string `json:"was,omitempty"` // oldest first
	// ToldMs is the second of the notice that it came in.
	ToldMs int64 `json:"-"`
}

// Finding is a sector's word that a lost vessel had turned up as a track by some second.
type Finding struct {
	ID     string   `json:"id"`
	Was    []string `json:"was,omitempty"` // the ids under which it may be sought
	TimeMs int64    `json:"time_ms,omitempty"`
	ToldMs int64    `json:"-"` // as a Transfer's
}

// Adopt takes another register's word for a vessel's former ids, but for those that this one knows better. Each word
// replaces the last, since an id goes back when a merge is undone.
func (r *Register) Adopt(t Transfer, timeMs int64, knownBetter func(id string) bool) {
	for _, id := range r.Former(t.ID) {
		if r.Entries.get(id).Told && !slices.Contains(t.Was, id) {
			r.remove(id)
		}
	}
	for _, id := range t.Was {
		switch e := r.Entries.get(id); {
		case knownBetter(id):
		case !r.Leads(id, t.ID):
			r.link(id, Link{Into: t.ID, FromMs: timeMs, Told: true})
		case !e.Told && id != t.ID:
			e.Told = true
			r.Entries.put(e)
		}
	}
}

// link makes no circle.
func (r *Register) link(id string, l Link) {
	if id == "" || l.Into == "" || r.Leads(l.Into, id) {
		return
	}
	r.unlink(id)
	own, heir := r.Entries.get(id), r.Entries.get(l.Into)
	own.Link, heir.Former = l, append(slices.Clip(heir.Former), id)
	r.Entries.put(own)
	r.Entries.put(heir)
	all := r.Former(r.Present(id))
	if excess := len(all) - MostFormerIDs; excess > 0 {
		// Among hulls a ship takes in a fleeting piece every few seconds, and those must not push out the ids that it had itself.
		slices.SortStableFunc(all, func(a, b string) int { return cmp.Compare(r.joinsFrom(b), r.joinsFrom(a)) })
		for _, former := range all[:excess] {
			r.remove(former)
		}
	}
}

// joinsFrom counts the other vessels that an id has passed into.
func (r Register) joinsFrom(id string) (count int) {
	for e := r.Entries.get(id); e.Into != ""; e = r.Entries.get(e.Into) {
		if e.Joined {
			count++
		}
	}
	return count
}

// unlink leaves an id with its own former ones, and leading nowhere.
func (r *Register) unlink(id string) {
	if own := r.Entries.get(id); own.Into != "" {
		r.replaceFormer(own)
		own.Link = Link{}
		r.Entries.put(own)
	}
}

// remove forgets a former id. Those that led to it lead on to where it did.
func (r *Register) remove(id string) {
	own := r.Entries.get(id)
	r.replaceFormer(own, own.Former...)
	for _, former := range own.Former {
		e := r.Entries.get(former)
		e.Into, e.FromMs, e.Joined = own.Into, max(e.FromMs, own.FromMs), e.Joined || own.Joined
		r.Entries.put(e)
	}
	r.Entries.put(entry{ID: id})
}

// replaceFormer puts some ids in the place of an entry, among the former ones of its heir.
func (r *Register) replaceFormer(own entry, with ...string) {
	heir := r.Entries.get(own.Into)
	k := slices.Index(heir.Former, own.ID)
	heir.Former = append([]string(nil), slices.Concat(heir.Former[:k], with, heir.Former[k+1:])...) // nil if empty, as it is after a snapshot
	r.Entries.put(heir)
}
