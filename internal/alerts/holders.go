package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// A note belongs to a vessel, and is shown on a track: its holder. The two part ways when tracks merge, by mistake or by hand,
// and when two vessels use one MMSI. So a note keeps the line of ids that it has passed through, and goes back as soon as it can.

const (
	// mostHoldings are remembered for a note: the first, and the newest. The same goes for the ids of its line.
	mostHoldings, longestLine = 64, 8
	// A track that has parted from a merged one is known by its labels for so long after it appears.
	partedForMs = 30_000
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
	e.Holdings, e.Line, e.MMSI = []holding{{ID: seen.ID, FromMs: e.EffectMs}}, []string{seen.ID}, seen.MMSI
	if i, inUse := f.place(seen.ID); inUse && f.vessels[i].BornMs <= seen.SeenMs && f.timeMs-seen.SeenMs > promptMs {
		// The watch has followed that id while the note was on its way, so it goes where one that came in time would be by now.
		e.MMSI = cmp.Or(e.MMSI, f.ownMMSI(i))
		e.follow(f, f.lineOf(e), e.EffectMs)
	} else if i, found := f.findSighting(seen); found {
		if _, inUse := f.place(seen.ID); inUse {
			e.Line, e.MMSI = nil, 0
		}
		e.MMSI = cmp.Or(e.MMSI, f.ownMMSI(i))
		e.follow(f, append(e.Line, f.vessels[i].ID), e.EffectMs)
	} else if l := f.lostByID()[seen.ID]; l != nil {
		e.MMSI = l.Vessel.MMSI
	}
}

// ownMMSI returns the MMSI that a vessel has or has had, unless it has lost that to another track: it was then only its neighbour's.
func (f *fleet) ownMMSI(place int) uint32 {
	mmsi := f.vessels[place].MMSI
	if _, borne := f.byMMSI[mmsi]; borne && f.tracks[place].MMSI != mmsi {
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
	place = slices.IndexFunc(f.vessels, func(v vessel) bool { return v.answersTo(seen.ID) })
	return place, place >= 0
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

// rememberLabels tells the notes of two tracks that are being merged which labels are their own.
func (b *Book) rememberLabels(sides []api.Sighting) {
	for e := range b.inForce(Now, api.PutNote) {
		for _, id := range e.Line {
			if side := slices.IndexFunc(sides, func(s api.Sighting) bool { return s.ID == id }); side >= 0 {
				gone := func(own api.ReportID) bool { return !slices.ContainsFunc(sides[side].Reports, own.SameLabel) }
				if kept := slices.DeleteFunc(slices.Clone(e.Labels), gone); len(kept) > 0 {
					e.Labels = kept // the side's others may have come by an earlier merge
				} else if e.Line[0] == id || len(e.Labels) == 0 {
					e.Labels = sides[side].Reports
				}
				break
			}
		}
	}
}

// mergedIDs returns the ids of the tracks that operators have merged, by the book's acts or some new ones.
func (b *Book) mergedIDs(news []api.Act) map[string]bool {
	merges := slices.DeleteFunc(slices.Clone(news), func(act api.Act) bool { return act.Kind != api.Merge })
	for e := range b.inForce(Now, api.Merge) {
		merges = append(merges, e.Act)
	}
	ids := map[string]bool{}
	for i := range merges {
		for _, side := range merges[i].Tracks {
			ids[side.ID] = true
		}
	}
	return ids
}

// partingSides returns the two tracks of each merge that has just been undone, or that a split has just followed.
func (b *Book) partingSides(timeMs int64) (sides []api.Sighting) {
	split := false
	for e := range b.inForce(Now, api.Split) {
		split = split || timeMs-e.EffectMs <= partedForMs
	}
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge && (e.UndoneMs == 0 && split || e.UndoneMs != 0 && timeMs-e.UndoneMs <= partedForMs) {
			sides = append(sides, e.Tracks...)
		}
	}
	return sides
}

// follow gives a note a new line, whose last id holds it.
func (e *entry) follow(f *fleet, line []string, timeMs int64) {
	e.Line = slices.Concat(line[:1], line[max(1, len(line)-longestLine+1):])
	if id := line[len(line)-1]; id != e.holderAt(Now) {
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
		if e.Kind != api.PutNote || len(e.Line) == 0 {
			continue
		}
		line := f.lineOf(e)
		holder, shown := f.place(line[len(line)-1])
		stale := len(e.Labels) > 0 && (!shown || labelsShared(&f.tracks[holder], e.Labels) == 0) // a site may use them again
		doubtedMs := e.DoubtedMs
		if shown {
			doubtedMs = f.doubtedMs(e, holder)
		}
		if slices.Equal(line, e.Line) && !stale && doubtedMs == e.DoubtedMs {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		e = &b.Entries[i]
		e.DoubtedMs = doubtedMs
		if len(line) > len(e.Line) && f.renamed[e.holderAt(Now)] != line[len(line)-1] {
			e.FoundMs = f.timeMs
		}
		if e.follow(f, line, f.timeMs); stale {
			e.Labels = nil
		}
	}
	return b
}

func (e *entry) doubt(timeMs int64) { e.DoubtedMs = cmp.Or(e.DoubtedMs, timeMs) }

// doubtedMs returns since when a note is unconfirmed, or 0. It is once its holder has come out of a gap with nothing to prove
// its id, until that broadcasts the note's MMSI. An operator confirms it by writing it again.
func (f *fleet) doubtedMs(note *entry, holder int) int64 {
	t, v := &f.tracks[holder], &f.vessels[holder]
	switch {
	case note.Restored == nil && note.MMSI != 0 && t.MMSI == note.MMSI && broadcasts(t) && t.Flags&api.MMSIConflict == 0:
		return 0
	case v.ReacquiredMs > note.EffectMs:
		return cmp.Or(note.DoubtedMs, f.timeMs)
	case v.ReacquiredMs < note.DoubtedMs && v.VouchedMs == f.timeMs && note.Restored == nil:
		return 0
	}
	return note.DoubtedMs
}

// lineOf returns a note's line after this step. The MMSI goes before the track, so that
// a note finds its ship again after two tracks were confused, or after weeks at sea.
func (f *fleet) lineOf(note *entry) []string {
	line, holder := f.retrace(note.Line, func(v *vessel) bool { return note.MMSI == 0 || v.MMSI == note.MMSI })
	if holder != noTrack && note.MMSI != 0 {
		return line
	}
	if holder == noTrack {
		if i, back := f.returned(note); back {
			return append(slices.Clip(note.Line), f.tracks[i].ID)
		}
		line, holder = f.retrace(note.Line, func(*vessel) bool { return true })
	}
	if i, parted := f.partedFrom(holder, note.Labels); parted {
		if _, inUse := f.place(note.Line[0]); inUse {
			return []string{f.tracks[i].ID}
		}
		return []string{note.Line[0], f.tracks[i].ID} // its own id may yet come back
	}
	return line
}

// retrace cuts a line short at its first id that a fitting vessel has, or has just given up, and returns that vessel's place.
func (f *fleet) retrace(line []string, fits func(*vessel) bool) (_ []string, holder int) {
	for k, id := range line {
		if i, shown := f.place(id); shown && fits(&f.vessels[i]) {
			return line[:k+1], i
		}
		if i, shown := f.place(f.renamed[id]); shown && fits(&f.vessels[i]) {
			return append(line[:k+1:k+1], f.renamed[id]), i
		}
	}
	return line, noTrack
}

// returned finds a note's ship by its MMSI. One that was already there when that ship was last seen is only a namesake.
func (f *fleet) returned(note *entry) (place int, back bool) {
	i, shown := f.byMMSI[note.MMSI]
	if !shown || f.tracks[i].Flags&api.MMSIConflict != 0 || f.tracks[i].ID == note.holderAt(Now) {
		return 0, false
	}
	seenMs := max(note.Tracks[0].SeenMs, note.SeenAbroadMs)
	if l := f.lostByID()[note.holderAt(Now)]; l != nil && l.Vessel.MMSI == note.MMSI {
		seenMs = max(seenMs, l.Vessel.SeenMs)
	}
	return i, !f.vessels[i].wasThereAt(note.MMSI, seenMs)
}

// partedFrom finds the track that has taken some labels away from a merged one. It need not have got its old id back, nor
// be new, if it was split off before the merge. But it must then be close by, since labels are used again.
func (f *fleet) partedFrom(merged int, labels []api.ReportID) (place int, parted bool) {
	if merged == noTrack || len(labels) == 0 || labelsShared(&f.tracks[merged], labels) > 0 {
		return 0, false
	}
	const withinM, closeM = 5000, 1000
	from := positionOf(&f.tracks[merged].State)
	takes := func(i int, radiusM float64) bool {
		return labelsShared(&f.tracks[i], labels) > 0 && positionOf(&f.tracks[i].State).distanceM(from) < radiusM
	}
	for _, i := range f.newborn() {
		if takes(i, withinM) {
			return i, true
		}
	}
	for i := range f.grid.near(from, closeM) {
		if takes(i, closeM) {
			return i, true
		}
	}
	return 0, false
}
