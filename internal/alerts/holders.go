package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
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

// holding is an id that a note's vessel has had.
type holding struct {
	ID     string `json:"id"`
	FromMs int64  `json:"from_ms"`
	// Foreign means that a neighbour showed the vessel then, perhaps under another id.
	Foreign bool `json:"foreign,omitempty"`
}

// attach puts a new note on the vessel that the operator saw.
func (e *entry) attach(f *fleet) {
	seen := e.Tracks[0]
	if f.timeMs-cmp.Or(e.Order, e.EffectMs) > labelsLastMs {
		seen.Reports = nil
	}
	e.Holdings, e.Vessel, e.MMSI = []holding{{ID: seen.ID, FromMs: e.EffectMs}}, seen.ID, seen.MMSI
	if i, inUse := f.place(seen.ID); inUse && f.vessels[i].BornMs <= seen.SeenMs && f.timeMs-seen.SeenMs > promptMs {
		// The watch has followed that id while the note was on its way, so it goes where one that came in time would be by now.
		e.MMSI = cmp.Or(e.MMSI, f.ownMMSI(i))
		holder, _ := f.holderOf(e)
		e.moveTo(f, holder, e.EffectMs)
	} else if i, found := f.findSighting(seen); found {
		if _, inUse := f.place(seen.ID); inUse {
			e.Vessel, e.MMSI = f.vessels[i].ID, 0
		}
		e.MMSI = cmp.Or(e.MMSI, f.ownMMSI(i))
		e.moveTo(f, f.vessels[i].ID, e.EffectMs)
	} else if l := f.lostByID()[seen.ID]; l != nil {
		e.MMSI = l.Vessel.MMSI
	}
}

// ownMMSI returns the MMSI that a vessel has or has had, unless it has lost that to another track: it was then only its neighbour's.
func (f *fleet) ownMMSI(place int) uint32 {
	mmsi := f.vessels[place].MMSI
	if _, borne := f.byMMSI.Get(mmsi); borne && f.tracks[place].MMSI != mmsi {
		return 0
	}
	return mmsi
}

// findSighting returns the track that an operator saw: the one with its id, if that still has one of its labels, or else the one
// that has most of those. If none has any, it goes by the id.
func (f *fleet) findSighting(seen api.Sighting) (place int, found bool) {
	named, inUse := f.place(seen.ID)
	if inUse && labelsShared(&f.tracks[named], seen.Reports) > 0 {
		return named, true
	}
	most := 0
	for i := range f.tracks {
		if shared := labelsShared(&f.tracks[i], seen.Reports); shared > most && !f.isOutOfReach(seen, i) {
			place, most = i, shared
		}
	}
	switch {
	case most > 0:
		return place, true
	case inUse:
		return named, true
	}
	return f.place(f.register.Present(seen.ID))
}

// isOutOfReach reports whether a vessel cannot have got to a track, from where it was lost or else seen. Its labels have then been used again.
func (f *fleet) isOutOfReach(seen api.Sighting, place int) bool {
	const slackM, slackMps = 1000, 10
	t, from := &f.tracks[place], point{seen.Lat, seen.Lon}
	if l := f.lostByID()[seen.ID]; l != nil {
		return l.Vessel.isFarFrom(t, f.timeMs)
	}
	runM := float64((speedOf(&t.State) + slackMps) * secondsOf(f.timeMs-seen.SeenMs))
	return from != point{} && from.distanceM(positionOf(&t.State)) > slackM+runM
}

func labelsShared(t *api.Track, reports []api.ReportID) (shared int) {
	for _, source := range t.Sources {
		if slices.ContainsFunc(reports, api.ReportID{Site: source.Site, Label: source.Label}.SameLabel) {
			shared++
		}
	}
	return shared
}

// moveTo gives a note a holder.
func (e *entry) moveTo(f *fleet, id string, timeMs int64) {
	if id != e.holderAt(Now) {
		line := e.line(f.register)
		end := max(1, slices.Index(line, id))
		e.Through = append([]string(nil), line[max(1, end-identity.MostFormerIDs):end]...)
		newest := e.Holdings[max(1, len(e.Holdings)-mostHoldings+2):]
		i, shown := f.place(id)
		e.Holdings = slices.Concat(e.Holdings[:1], newest, []holding{{id, timeMs, shown && f.vessels[i].Foreign}})
	}
}

func (e *entry) holderAt(timeMs int64) string { return e.holdingAt(timeMs).ID }

func (e *entry) holdingAt(timeMs int64) holding {
	for _, h := range slices.Backward(e.Holdings) {
		if h.FromMs <= timeMs {
			return h
		}
	}
	return e.Holdings[0]
}

// followingNotes moves each note with its vessel.
func (b Book) followingNotes(f *fleet) Book {
	shared := true
	for i := range b.Entries {
		e := &b.Entries[i]
		if e.Kind != api.PutNote || e.Vessel == "" {
			continue
		}
		holder, byMMSI := f.holderOf(e)
		doubtedMs := e.DoubtedMs
		if place, shown := f.place(holder); shown {
			doubtedMs = f.doubtedMs(e, place)
		}
		if holder == e.holderAt(Now) && doubtedMs == e.DoubtedMs {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		e = &b.Entries[i]
		e.setDoubt(doubtedMs, f.timeMs)
		if e.moveTo(f, holder, f.timeMs); byMMSI {
			e.FoundMs = f.timeMs
		}
	}
	return b
}

func (e *entry) doubt(timeMs int64) { e.DoubtedMs = cmp.Or(e.DoubtedMs, timeMs) }

// setDoubt remembers a doubt that it ends. When there are many, the oldest two become one.
func (e *entry) setDoubt(sinceMs, nowMs int64) {
	const mostDoubts = 16
	if e.DoubtedMs != 0 && e.DoubtedMs != sinceMs {
		if e.Doubts = append(slices.Clone(e.Doubts), [2]int64{e.DoubtedMs, nowMs}); len(e.Doubts) > mostDoubts {
			e.Doubts[1][0], e.Doubts = e.Doubts[0][0], e.Doubts[1:]
		}
	}
	e.DoubtedMs = sinceMs
}

func (e *entry) isDoubtedAt(atMs int64) bool {
	return e.DoubtedMs != 0 && e.DoubtedMs <= atMs || slices.ContainsFunc(e.Doubts, func(d [2]int64) bool { return d[0] <= atMs && atMs < d[1] })
}

// doubtedMs returns since when a note is unconfirmed, or 0. It is once its holder has come out of a gap with nothing to prove
// its id, until that broadcasts the note's MMSI. An operator confirms it by writing it again.
func (f *fleet) doubtedMs(note *entry, holder int) int64 {
	t, v := &f.tracks[holder], f.vessels[holder]
	switch {
	case !note.mayBeAnothers() && note.MMSI != 0 && t.MMSI == note.MMSI && broadcasts(t) && t.Flags&api.MMSIConflict == 0:
		return 0
	case v.ReacquiredMs > note.EffectMs:
		return cmp.Or(note.DoubtedMs, f.timeMs)
	case v.ReacquiredMs < note.DoubtedMs && v.VouchedMs == f.timeMs && !note.mayBeAnothers():
		return 0
	}
	return note.DoubtedMs
}

// line returns the ids that a note's vessel has passed through, and then those of a track that has got the note in another way.
func (e *entry) line(register identity.Register) []string {
	line := register.Line(e.Vessel)
	if k := slices.Index(line, e.holderAt(Now)); k >= 0 {
		line = line[:k]
	}
	forgotten := slices.DeleteFunc(slices.Clone(e.Through), func(id string) bool { return slices.Contains(line, id) })
	return slices.Concat(line, forgotten, register.Line(e.holderAt(Now)))
}

// holderOf returns a note's holder after this step. The MMSI goes before the track, so that
// a note finds its ship again after two tracks were confused, or after weeks at sea.
func (f *fleet) holderOf(note *entry) (holder string, byMMSI bool) {
	if id := f.register.Present(note.Vessel); slices.Contains(f.left, id) {
		return id, false
	}
	for _, id := range note.line(f.register) {
		if i, shown := f.place(id); shown {
			if note.MMSI == 0 || f.vessels[i].MMSI == note.MMSI {
				return id, false
			}
			holder = cmp.Or(holder, id)
		}
	}
	if i, back := f.returned(note); back {
		return f.tracks[i].ID, true
	}
	return cmp.Or(holder, note.holderAt(Now)), false
}

// returned finds a note's ship by its MMSI. One that was already there when that ship was last seen is only a namesake.
func (f *fleet) returned(note *entry) (place int, back bool) {
	i, shown := f.byMMSI.Get(note.MMSI)
	if !shown || f.tracks[i].Flags&api.MMSIConflict != 0 || f.tracks[i].ID == note.holderAt(Now) {
		return 0, false
	}
	seenMs := max(note.Tracks[0].SeenMs, note.SeenAbroadMs)
	if l := f.lostByID()[note.holderAt(Now)]; l != nil && l.Vessel.MMSI == note.MMSI {
		seenMs = max(seenMs, l.Vessel.SeenMs)
	}
	return i, !f.vessels[i].wasThereAt(note.MMSI, seenMs)
}
