package book

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
)

// A note belongs to a vessel, and is shown on a track: its holder. It keeps the id that it was written on, and the register says
// where that leads. Only its MMSI goes before that.

const (
	// mostHoldings are remembered for a note: the first, and the newest.
	mostHoldings = 64
	// An act can reach a watch late, after an outage. Beyond this, the labels that it names may be another vessel's.
	labelsLastMs = 180_000
	// One that is not held up takes effect within this time of its vessel's last report.
	promptMs = 15_000
)

// Holding is an id that a note's vessel has had.
type Holding struct {
	ID     string `json:"id"`
	FromMs int64  `json:"from_ms"`
	// Foreign means that a neighbour showed the vessel then, perhaps under another id.
	Foreign bool `json:"foreign,omitempty"`
}

// attach puts a new note on the vessel that the operator saw.
func (e *Entry) attach(f *fleet.Fleet) {
	seen := e.Tracks[0]
	if f.TimeMs-cmp.Or(e.Order, e.EffectMs) > labelsLastMs {
		seen.Reports = nil
	}
	e.Holdings, e.Vessel, e.MMSI = []Holding{{ID: seen.ID, FromMs: e.EffectMs}}, seen.ID, seen.MMSI
	if i, inUse := f.Place(seen.ID); inUse && f.Vessels[i].BornMs <= seen.SeenMs && f.TimeMs-seen.SeenMs > promptMs {
		// The watch has followed that id while the note was on its way, so it goes where one that came in time would be by now.
		e.MMSI = cmp.Or(e.MMSI, f.OwnMMSI(i))
		holder, _ := holderOf(f, e)
		e.moveTo(f, holder, e.EffectMs)
	} else if i, found := f.FindSighting(seen); found {
		if _, inUse := f.Place(seen.ID); inUse {
			e.Vessel, e.MMSI = f.Vessels[i].ID, 0
		}
		e.MMSI = cmp.Or(e.MMSI, f.OwnMMSI(i))
		e.moveTo(f, f.Vessels[i].ID, e.EffectMs)
	} else if l := f.LostByID()[seen.ID]; l != nil {
		e.MMSI = l.Vessel.MMSI
	}
}

// moveTo gives a note a holder.
func (e *Entry) moveTo(f *fleet.Fleet, id string, timeMs int64) {
	if id != e.HolderAt(calls.Now) {
		line := e.line(f.Register)
		end := max(1, slices.Index(line, id))
		e.Through = append([]string(nil), line[max(1, end-identity.MostFormerIDs):end]...)
		newest := e.Holdings[max(1, len(e.Holdings)-mostHoldings+2):]
		i, shown := f.Place(id)
		e.Holdings = slices.Concat(e.Holdings[:1], newest, []Holding{{id, timeMs, shown && f.Vessels[i].Foreign}})
	}
}

// HolderAt returns the id of the vessel that had a note at a time.
func (e *Entry) HolderAt(timeMs int64) string { return e.holdingAt(timeMs).ID }

func (e *Entry) holdingAt(timeMs int64) Holding {
	for _, h := range slices.Backward(e.Holdings) {
		if h.FromMs <= timeMs {
			return h
		}
	}
	return e.Holdings[0]
}

// FollowingNotes moves each note with its vessel.
func (b Book) FollowingNotes(f *fleet.Fleet) Book {
	shared := true
	for i := range b.Entries {
		e := &b.Entries[i]
		if e.Kind != api.PutNote || e.Vessel == "" {
			continue
		}
		holder, byMMSI := holderOf(f, e)
		sinceMs := e.DoubtedMs
		if place, shown := f.Place(holder); shown {
			sinceMs = doubtedMs(f, e, place)
		}
		if holder == e.HolderAt(calls.Now) && sinceMs == e.DoubtedMs {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		e = &b.Entries[i]
		e.setDoubt(sinceMs, f.TimeMs)
		if e.moveTo(f, holder, f.TimeMs); byMMSI {
			e.FoundMs = f.TimeMs
		}
	}
	return b
}

func (e *Entry) doubt(timeMs int64) { e.DoubtedMs = cmp.Or(e.DoubtedMs, timeMs) }

// setDoubt remembers a doubt that it ends. When there are many, the oldest two become one.
func (e *Entry) setDoubt(sinceMs, nowMs int64) {
	const mostDoubts = 16
	if e.DoubtedMs != 0 && e.DoubtedMs != sinceMs {
		if e.Doubts = append(slices.Clone(e.Doubts), [2]int64{e.DoubtedMs, nowMs}); len(e.Doubts) > mostDoubts {
			e.Doubts[1][0], e.Doubts = e.Doubts[0][0], e.Doubts[1:]
		}
	}
	e.DoubtedMs = sinceMs
}

func (e *Entry) isDoubtedAt(atMs int64) bool {
	return e.DoubtedMs != 0 && e.DoubtedMs <= atMs || slices.ContainsFunc(e.Doubts, func(d [2]int64) bool { return d[0] <= atMs && atMs < d[1] })
}

// doubtedMs returns since when a note is unconfirmed, or 0. It is once its holder has come out of a gap with nothing to prove
// its id, until that broadcasts the note's MMSI. An operator confirms it by writing it again.
func doubtedMs(f *fleet.Fleet, note *Entry, holder int) int64 {
	t, v := &f.Tracks[holder], f.Vessels[holder]
	switch {
	case !note.mayBeAnothers() && note.MMSI != 0 && t.MMSI == note.MMSI && plane.Broadcasts(t) && t.Flags&api.MMSIConflict == 0:
		return 0
	case v.ReacquiredMs > note.EffectMs:
		return cmp.Or(note.DoubtedMs, f.TimeMs)
	case v.ReacquiredMs < note.DoubtedMs && v.VouchedMs == f.TimeMs && !note.mayBeAnothers():
		return 0
	}
	return note.DoubtedMs
}

// line returns the ids that a note's vessel has passed through, and then those of a track that has got the note in another way.
func (e *Entry) line(register identity.Register) []string {
	line := register.Line(e.Vessel)
	if k := slices.Index(line, e.HolderAt(calls.Now)); k >= 0 {
		line = line[:k]
	}
	forgotten := slices.DeleteFunc(slices.Clone(e.Through), func(id string) bool { return slices.Contains(line, id) })
	return slices.Concat(line, forgotten, register.Line(e.HolderAt(calls.Now)))
}

// holderOf returns a note's holder after this step. The MMSI goes before the track, so that
// a note finds its ship again after two tracks were confused, or after weeks at sea.
func holderOf(f *fleet.Fleet, note *Entry) (holder string, byMMSI bool) {
	if id := f.Register.Present(note.Vessel); slices.Contains(f.Left, id) {
		return id, false
	}
	for _, id := range note.line(f.Register) {
		if i, shown := f.Place(id); shown {
			if note.MMSI == 0 || f.Vessels[i].MMSI == note.MMSI {
				return id, false
			}
			holder = cmp.Or(holder, id)
		}
	}
	if i, back := returned(f, note); back {
		return f.Tracks[i].ID, true
	}
	return cmp.Or(holder, note.HolderAt(calls.Now)), false
}

// returned finds a note's ship by its MMSI. One that was already there when that ship was last seen is only a namesake.
func returned(f *fleet.Fleet, note *Entry) (place int, back bool) {
	i, shown := f.ByMMSI.Get(note.MMSI)
	if !shown || f.Tracks[i].Flags&api.MMSIConflict != 0 || f.Tracks[i].ID == note.HolderAt(calls.Now) {
		return 0, false
	}
	seenMs := max(note.Tracks[0].SeenMs, note.SeenAbroadMs)
	if l := f.LostByID()[note.HolderAt(calls.Now)]; l != nil && l.Vessel.MMSI == note.MMSI {
		seenMs = max(seenMs, l.Vessel.SeenMs)
	}
	return i, !f.Vessels[i].WasThereAt(note.MMSI, seenMs)
}
