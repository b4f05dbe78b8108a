package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// undoBeyondABorder has two boats merged in the west at second 25, and that undone in the east at second 135. Some labels go at 100.
func undoBeyondABorder(gone ...string) *pair {
	p := newPair(borderedCoast(), promptly)
	for tenth := range 1700 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 == 0 {
			reports := parseReports(tenth/10, "1,e=-500,ve=10", "2,e=-500,n=200,ve=10")
			reports = slices.DeleteFunc(reports, func(r api.Report) bool { return tenth >= 1000 && slices.Contains(gone, r.Label) })
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports}})
		}
		for index := range p.sectors {
			switch tenth {
			case 250:
				tracks := cutAt(p.cuts[0], 24, 0).Tiles[0].Tracks()
				sides := []api.Sighting{loggedSighting(tracks[0]), loggedSighting(tracks[1])}
				p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "merge", Kind: api.Merge, Operation: api.Operation{Tracks: sides}}})
			case 1350:
				p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "undo", Kind: api.Undo, Operation: api.Operation{Undoes: "merge"}}})
			}
		}
	}
	return p
}

func TestAMergeThatIsUndoneBeyondABorderLeavesTwoTracks(t *testing.T) {
	if tracks := undoBeyondABorder().outline().tracks[moment{142, 0}][lanes/2]; len(tracks) != 2 {
		t.Errorf("there are %d tracks", len(tracks))
	}
}

func TestAVesselThatLeftAMergeBeyondABorderIsLostOnceThatIsUndone(t *testing.T) {
	for _, gone := range []string{"1", "2"} {
		var lost []api.LostVessel
		for _, cuts := range undoBeyondABorder(gone).cuts {
			watch, _ := cutAt(cuts, 168, 0).Watch()
			lost = append(lost, watch.SearchLost("")...)
		}
		if len(lost) == 0 {
			t.Errorf("boat %s has gone, and none is lost", gone)
		}
	}
}
