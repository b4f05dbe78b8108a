package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking/geo"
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
	for _, awayS := range []int{2, 8, 15, 60, 700} {
		for stays := range 2 {
			t.Run(fmt.Sprint(awayS, " s without vessel ", 2-stays), func(t *testing.T) { leaveAndUndo(t, stays, awayS) })
		}
	}
}

func leaveAndUndo(t *testing.T, stays, awayS int) {
	notes, label := [2]string{"boarded", "no lights"}, labelPairs[0][stays]
	f, tracks, merge := mergedWithNotes(t, notes)
	both := f.reports
	f.reports = func(site string, second int) []api.Report {
		return slices.DeleteFunc(both(site, second), func(r api.Report) bool { return r.Label != label })
	}
	f.run(awayS)
	f.act(api.Undo, api.Operation{Undoes: merge})
	for range 3 {
		f.run(30)
		id, gone := f.trackOf("a", label).ID, tracks[1-stays]
		if id != tracks[stays].ID {
			t.Errorf("vessel %s was %s, and is %s. The other was %s", label, tracks[stays].ID, id, gone.ID)
		}
		if found, _ := f.watch().Identify(gone.ID); found.Lost == nil {
			t.Errorf("%s has gone, and is answered with %s", gone.ID, found.ID)
		} else if !geo.Within(100, gone.Lat, gone.Lon, found.Lost.Lat, found.Lost.Lon) {
			t.Errorf("%s was last at %v, and is sought at %v", gone.ID, gone.State, found.Lost.State)
		}
		f.wantNoteAt(alerts.Now, id, notes[stays], false)
		f.wantNoteAt(alerts.Now, gone.ID, notes[1-stays], false)
	}
}

func TestASplitOfAMergedTrackGivesBackANoteThatAnEditReplaced(t *testing.T) {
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
