package book

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/identity"
)

// writeOver settles which notes a new one replaces, and which replace it because they come later in the coast's order.
func (b *Book) writeOver(place int, register identity.Register) {
	note, covered := &b.Entries[place], map[actKey]bool{}
	for i := len(b.Entries) - 1; i >= 0; i-- {
		other := &b.Entries[i]
		if other.Kind != api.PutNote || i == place || !other.isInForce(calls.Now) {
			continue
		}
		older, newer := other, note
		if i > place {
			older, newer = note, other
		}
		if !newer.isWrittenOver(older, register) {
			continue
		}
		if !covered[older.key()] {
			newer.Over = append(slices.Clip(newer.Over), older.key())
		}
		for _, key := range older.Over {
			covered[key] = true
		}
	}
}

// isWrittenOver reports whether a note's act names an older one, or else that was on the track that the operator saw.
// One on a track with which it has merged since was never seen.
func (e *Entry) isWrittenOver(older *Entry, register identity.Register) bool {
	return slices.Contains(e.Replaces, older.ID) ||
		older.HolderAt(calls.Now) == e.HolderAt(calls.Now) && older.hadReached(e.Vessel, cmp.Or(e.Tracks[0].SeenMs, calls.Now), register)
}

// hadReached reports whether a note had come to an id by a time.
func (e *Entry) hadReached(id string, timeMs int64, register identity.Register) bool {
	line := e.line(register)
	return slices.Contains(line[:slices.Index(line, e.HolderAt(timeMs))+1], id)
}

// StandingNotes returns the notes that nobody had written over by a time, oldest first.
func (b *Book) StandingNotes(atMs int64) (standing []*Entry) {
	for i, successor := range b.successors(atMs) {
		if e := &b.Entries[i]; e.Kind == api.PutNote && successor == 0 && e.textAt(atMs) != "" && e.isInForce(atMs) {
			standing = append(standing, e)
		}
	}
	return standing
}

// NotesFoundMs gives, by its act's id, when each note last went to a track by its MMSI alone, if it has.
func (b *Book) NotesFoundMs() map[string]int64 {
	foundMs := map[string]int64{}
	for _, e := range b.StandingNotes(calls.Now) {
		if e.FoundMs != 0 {
			foundMs[e.ID] = e.FoundMs
		}
	}
	return foundMs
}

// NotesAbroad returns the acts' ids of the notes that, at a time, had last gone to a vessel which a neighbour showed.
func (b *Book) NotesAbroad(atMs int64) map[string]bool {
	abroad := map[string]bool{}
	for _, e := range b.StandingNotes(atMs) {
		if e.holdingAt(atMs).Foreign {
			abroad[e.ID] = true
		}
	}
	return abroad
}

// NotesChangedMs gives, by its act's id, when each note had last moved, or come into or out of doubt, by a time.
func (b *Book) NotesChangedMs(atMs int64) map[string]int64 {
	changedMs := map[string]int64{}
	for _, e := range b.StandingNotes(atMs) {
		times := []int64{e.holdingAt(atMs).FromMs, e.DoubtedMs}
		for _, doubt := range e.Doubts {
			times = append(times, doubt[:]...)
		}
		for _, timeMs := range times {
			if e.EffectMs < timeMs && timeMs <= atMs {
				changedMs[e.ID] = max(changedMs[e.ID], timeMs)
			}
		}
	}
	return changedMs
}

// NoteActs returns the ids of the acts that make up a track's note.
func (b *Book) NoteActs(track string) (ids []string) {
	for _, e := range b.StandingNotes(calls.Now) {
		if e.HolderAt(calls.Now) == track {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// NoteSighting returns the vessel on which an act wrote a note, as its operator saw that.
func (b *Book) NoteSighting(id string) api.Sighting {
	for i := len(b.Entries) - 1; i >= 0; i-- {
		if e := &b.Entries[i]; e.Kind == api.PutNote && e.ID == id {
			return e.Tracks[0]
		}
	}
	return api.Sighting{}
}

// Notes returns each vessel's note as it stood at a time.
func (b *Book) Notes(atMs int64) []api.Note { return JoinNotes(b.NotesApart(atMs)) }

// NotesApart returns one note for each act that stood at a time, oldest first.
func (b *Book) NotesApart(atMs int64) (notes []api.Note) {
	for _, e := range b.StandingNotes(atMs) {
		notes = append(notes, api.Note{Track: e.HolderAt(atMs), Text: e.textAt(atMs), Unconfirmed: e.isDoubtedAt(atMs), Signature: e.Signature()})
	}
	return notes
}

// JoinNotes leaves one note for each track. Where two tracks with notes have merged, it has both texts, and the newer one's signature.
func JoinNotes(apart []api.Note) []api.Note {
	notes, places := []api.Note{}, map[string]int{}
	for _, note := range apart {
		if i, merged := places[note.Track]; merged {
			note.Text, note.Unconfirmed = notes[i].Text+"\n"+note.Text, note.Unconfirmed || notes[i].Unconfirmed
			note.Joined = append(notes[i].Joined, notes[i].Act)
			notes[i] = note
		} else {
			places[note.Track], notes = len(notes), append(notes, note)
		}
	}
	return notes
}
