package alerts

import (
	"slices"

	"coastpic/api"
)

// mostHoldings are remembered for a note: the first, and the newest.
const mostHoldings = 64

// holding is an id that a note's vessel has had.
type holding struct {
	ID     string `json:"id"`
	FromMs int64  `json:"from_ms"`
}

// attach puts a new note on the vessel that the operator saw.
func (e *entry) attach(f *fleet) {
	seen := e.Tracks[0]
	e.Holdings = []holding{{seen.ID, e.EffectMs}}
	if i, found := f.findSighting(seen); found {
		e.MMSI = f.vessels[i].MMSI
		e.moveTo(f.vessels[i].ID, e.EffectMs)
	} else if i := slices.IndexFunc(f.lost, func(l *lost) bool { return l.Vessel.ID == seen.ID }); i >= 0 {
		e.MMSI = f.lost[i].Vessel.MMSI
	}
}

// findSighting returns the track that has most of the labels that an operator saw. If none has
// any, it goes by the id.
func (f *fleet) findSighting(seen api.Sighting) (place int, found bool) {
	most := 0
	for i := range f.tracks {
		shared := 0
		for _, source := range f.tracks[i].Sources {
			if slices.ContainsFunc(seen.Reports, api.ReportID{Site: source.Site, Label: source.Label}.SameLabel) {
				shared++
			}
		}
		if shared > most {
			place, most = i, shared
		}
	}
	if most > 0 {
		return place, true
	}
	if place, found = f.place(seen.ID); found {
		return place, true
	}
	place = slices.IndexFunc(f.vessels, func(v vessel) bool { return v.answersTo(seen.ID) })
	return place, place >= 0
}

func (e *entry) moveTo(id string, timeMs int64) {
	if e.holderAt(Now) == id {
		return
	}
	newest := e.Holdings[max(1, len(e.Holdings)-mostHoldings+2):]
	e.Holdings = slices.Concat(e.Holdings[:1], newest, []holding{{id, timeMs}})
}

func (e *entry) holderAt(timeMs int64) string {
	for _, h := range slices.Backward(e.Holdings) {
		if h.FromMs <= timeMs {
			return h.ID
		}
	}
	return e.Holdings[0].ID
}

// followingNotes moves each note with its vessel.
func (b Book) followingNotes(f *fleet) Book {
	shared := true
	for i := range b.Entries {
		e := &b.Entries[i]
		if e.Kind != api.PutNote {
			continue
		}
		id := f.holderOf(e)
		if id == e.holderAt(Now) {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		b.Entries[i].moveTo(id, f.timeMs)
	}
	return b
}

// holderOf returns the id that a note's vessel has now. The MMSI goes before the track, so that
// a note finds its ship again after two tracks were confused, or after weeks at sea.
func (f *fleet) holderOf(note *entry) string {
	id := note.holderAt(Now)
	if now, ok := f.renamed[id]; ok {
		id = now
	}
	if i, shown := f.place(id); shown && f.vessels[i].MMSI == note.MMSI {
		return id
	}
	if i, shown := f.byMMSI[note.MMSI]; shown && f.tracks[i].Flags&api.MMSIConflict == 0 {
		return f.tracks[i].ID
	}
	return id
}

// standingNotes returns the notes that nobody had written over by a time, oldest first.
func (b *Book) standingNotes(atMs int64) (standing []*entry) {
	later := map[string][]*entry{}
	for _, e := range slices.Backward(slices.Collect(b.inForce(atMs, api.PutNote))) {
		id := e.holderAt(atMs)
		replaced := slices.ContainsFunc(later[id], func(newer *entry) bool {
			return newer.holderAt(newer.EffectMs) == e.holderAt(newer.EffectMs)
		})
		later[id] = append(later[id], e)
		if !replaced && e.Text != "" {
			standing = append(standing, e)
		}
	}
	slices.Reverse(standing)
	return standing
}

// Notes returns each vessel's note as it stood at a time. Where two tracks with notes have merged,
// the note has both texts, and the newer one's signature.
func (b *Book) Notes(atMs int64) []api.Note {
	notes, places := []api.Note{}, map[string]int{}
	for _, e := range b.standingNotes(atMs) {
		note := api.Note{Track: e.holderAt(atMs), Text: e.Text, Signature: e.Signature()}
		if i, merged := places[note.Track]; merged {
			note.Text = notes[i].Text + "\n" + note.Text
			notes[i] = note
		} else {
			places[note.Track], notes = len(notes), append(notes, note)
		}
	}
	return notes
}

// NoteOn returns the note, as it stood at a time, on the vessel that has an id or once had it.
func (m *Memory) NoteOn(id string, atMs int64) (api.Note, bool) {
	identity, _ := m.Identify(id)
	carried := func(h holding) bool { return h.ID == id || h.ID == identity.ID }
	for _, e := range slices.Backward(m.standingNotes(atMs)) {
		// An id that is in use means the vessel that has it now, whichever had it before.
		if identity.ID == id && e.holderAt(Now) != id {
			continue
		}
		if slices.ContainsFunc(e.Holdings, carried) {
			notes := m.Notes(atMs)
			return notes[slices.IndexFunc(notes, func(n api.Note) bool { return n.Track == e.holderAt(atMs) })], true
		}
	}
	return api.Note{}, false
}
