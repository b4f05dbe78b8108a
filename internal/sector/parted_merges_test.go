package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/known"
)

// mergedWithNotes gives two dark vessels, labelled 1 and 2, a note each, and merges them.
func mergedWithNotes(t *testing.T, notes [2]string) (f *duty, tracks [2]api.Track, merge string) {
	f, tracks = twoVesselsApart(t, labelPairs[0], false)
	for k, text := range notes {
		f.write(tracks[k], text)
	}
	merge = f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(tracks[0]), loggedSighting(tracks[1])}})
	f.run(5)
	return f, tracks, merge
}

func TestAVesselThatLeftWhileItWasMergedIsLostWithItsNoteOnceThatIsUndone(t *testing.T) {
	known.Bug(t, "W-107")
	notes := [2]string{"boarded", "no lights"}
	for stays, label := range labelPairs[0] {
		f, tracks, merge := mergedWithNotes(t, notes)
		both := f.reports
		f.reports = func(site string, second int) []api.Report {
			return slices.DeleteFunc(both(site, second), func(r api.Report) bool { return r.Label != label })
		}
		f.run(60)
		f.act(api.Undo, api.Operation{Undoes: merge})
		f.run(30)
		id, goneID := f.trackOf("a", label).ID, tracks[1-stays].ID
		if id != tracks[stays].ID {
			t.Errorf("vessel %s was %s, and is %s. The other was %s", label, tracks[stays].ID, id, goneID)
		}
		if found, _ := f.watch().Identify(goneID); found.Lost == nil {
			t.Errorf("%s has gone, and is answered with %s", goneID, found.ID)
		}
		f.wantNoteAt(alerts.Now, id, notes[stays], false)
	}
}

func TestASplitOfAMergedTrackGivesBackANoteThatAnEditReplaced(t *testing.T) {
	known.Bug(t, "K-19")
	f, _, _ := mergedWithNotes(t, [2]string{"boarded", "no lights"})
	f.write(f.trackOf("a", "1"), "boarded\nno lights\ncalled twice")
	var sides [2]api.Sighting
	for _, report := range loggedSighting(f.trackOf("a", "1")).Reports {
		side := &sides[int(number(report.Label))-1]
		side.Reports = append(side.Reports, report)
	}
	f.act(api.Split, api.Operation{Tracks: sides[:]})
	f.run(30)
	f.wantTracks(2)
	f.wantNoteAt(alerts.Now, f.trackOf("a", "2").ID, "no lights", false)
}
