package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// write saves a note as the desk does.
func (f *duty) write(track api.Track, text string) {
	seen := loggedSighting(track)
	seen.MMSI, seen.SeenMs = track.MMSI, track.SeenMs
	f.act(api.PutNote, api.Operation{Text: text, Tracks: []api.Sighting{seen}, Replaces: f.watch().NoteActs(track.ID)})
	f.run(2)
}

func (f *duty) wantNoteAt(atMs int64, id, text string, unconfirmed bool) {
	f.Helper()
	if note, _ := f.watch().NoteOn(id, atMs); note.Text != text || note.Unconfirmed != unconfirmed {
		f.Errorf("the note on %s is %+v, want %q and unconfirmed %t", id, note, text, unconfirmed)
	}
}

func TestEachVesselHasItsOwnNoteOnceAMergeIsUndoneThoughItWasEdited(t *testing.T) {
	for _, c := range []struct {
		edits []string
		first string
	}{
		{[]string{"boarded\nno lights\ncalled twice"}, "boarded\ncalled twice"},
		{[]string{"boarded\nno lights, called", "boarded\nno lights, called twice"}, "boarded\ncalled twice"},
		{[]string{"one ship"}, "boarded\none ship"},
		{[]string{"no lights"}, "boarded"},
		{[]string{""}, "boarded"},
	} {
		f, tracks := twoVesselsApart(t, labelPairs[0], false)
		f.write(tracks[0], "boarded")
		f.write(tracks[1], "no lights")
		merge := f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(tracks[0]), loggedSighting(tracks[1])}})
		f.run(3)
		f.wantNoteAt(alerts.Now, tracks[1].ID, "boarded\nno lights", false)
		for _, text := range c.edits {
			f.write(f.trackOf("a", "1"), text)
		}
		f.run(12)
		f.upgrade()
		f.run(3)
		editedMs := f.watch().TimeMs
		f.act(api.Undo, api.Operation{Undoes: merge})
		f.run(3)
		f.wantNoteAt(alerts.Now, tracks[0].ID, c.first, c.first != "boarded")
		f.wantNoteAt(alerts.Now, tracks[1].ID, "no lights", false)
		f.wantNoteAt(editedMs, tracks[0].ID, c.edits[len(c.edits)-1], false)
		for k, text := range []string{"cleared", "fined"} {
			f.write(f.trackOf("a", labelPairs[0][k]), text)
			f.wantNoteAt(alerts.Now, tracks[k].ID, text, false)
		}
	}
}

func TestANoteIsUnconfirmedAfterAnUnprovenGapUntilItIsWrittenAgain(t *testing.T) {
	for outageS, doubted := range map[int]bool{15: false, 60: true} {
		f := newDuty(t)
		f.silent["far-ais"] = true
		f.reports = func(site string, second int) []api.Report {
			if isRadar(site) {
				return parseReports(second, "1,ve=3", "2,n=600,ve=3")
			}
			return parseReports(second, "2,n=600,ve=3,mmsi=235000001")
		}
		f.run(30)
		dark, ship := f.trackOf("a", "1"), f.trackOf("a", "2")
		f.write(dark, "no lights")
		f.write(ship, "boarded")
		f.run(6)
		for _, site := range f.layout.Coast.Sites {
			f.silent[site.ID] = true
		}
		f.run(outageS)
		f.silent = map[string]bool{"far-ais": true}
		f.run(30)
		f.wantNoteAt(alerts.Now, ship.ID, "boarded", false)
		f.wantNoteAt(alerts.Now, dark.ID, "no lights", doubted)
		f.wantNoteAt(milliseconds(39), dark.ID, "no lights", false)
		f.write(f.trackOf("a", "1"), "no lights")
		f.run(10)
		f.wantNoteAt(alerts.Now, dark.ID, "no lights", false)
	}
}

func TestAShipKeepsItsNoteWhenItsRadarsAreSplitOff(t *testing.T) {
	f := newDuty(t)
	f.silent["c"], f.silent["far-ais"] = true, true
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) {
			return parseReports(second, "1,ve=3")
		}
		return parseReports(second, "1,ve=3,mmsi=235000001")
	}
	f.run(30)
	ship := f.trackOf("ais", "1")
	f.write(ship, "boarded")
	f.act(api.Split, api.Operation{Tracks: []api.Sighting{loggedSighting(ship, "ais"), loggedSighting(ship, "a", "b")}})
	f.run(30)
	if f.wantTracks(2); f.trackOf("ais", "1").ID != ship.ID {
		t.Errorf("%s is now %s", ship.ID, f.trackOf("ais", "1").ID)
	}
	f.wantNoteAt(alerts.Now, ship.ID, "boarded", false)
	f.wantNoteAt(alerts.Now, f.trackOf("a", "1").ID, "", false)
}

func TestANoteThatIsFirstWrittenOnAMergedTrackIsUnconfirmedOnceThatIsUndone(t *testing.T) {
	c := newChannel(false)
	m := mistake{undoneS: mergedS + 10}
	for k := range m.boats {
		m.boats[k] = &boat{northM: float64(200 * k), ve: 5, mmsi: uint32(235_000_100 + k), sites: channelSites, label: labelPairs[0][k]}
	}
	for c.boats = m.boats[:]; c.second < m.undoneS+20; c.runUntil(c.second + 1) {
		if c.second > 0 {
			m.befall(c, "merge")
		}
		if c.second == mergedS+5 {
			c.act(api.Act{ID: "note", Kind: api.PutNote, Operation: api.Operation{Text: "armed", Tracks: c.sightings(m.boats[1])}})
		}
	}
	memory, _ := c.newestWatched()[0].Watch()
	if notes := memory.Notes(alerts.Now); len(notes) != 1 || !notes[0].Unconfirmed {
		t.Errorf("the notes are %+v", notes)
	}
}
