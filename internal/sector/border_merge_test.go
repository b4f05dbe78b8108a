package sector_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// crossMerged merges two vessels beyond the east's reach, and undoes that once they are in its waters. One is reported only until goneS.
func crossMerged(gone, goneS int) (p *pair, before []api.Track) {
	p = newPair(borderedCoast(), promptly)
	for tenth := range 2400 {
		second, nowMs := tenth/10, epochMs+100*int64(tenth)
		if p.tick(nowMs); tenth%10 != 0 {
			continue
		}
		reports := parseReports(second, "1,e=-3500,ve=20", "2,e=-3500,n=300,ve=20")
		if second >= goneS {
			reports = slices.Delete(reports, gone, gone+1)
		}
		p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports}})
		for index := range p.sectors {
			switch second {
			case 25:
				before = cutAt(p.cuts[0], 24, 0).LiveTracks()
				sides := []api.Sighting{loggedSighting(before[0]), loggedSighting(before[1])}
				p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "merge", Kind: api.Merge, By: "jo", Operation: api.Operation{Tracks: sides}}})
			case 210:
				p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "undo", Kind: api.Undo, By: "jo", Operation: api.Operation{Undoes: "merge"}}})
			}
		}
	}
	return p, before
}

func TestAMergeThatIsUndoneBeyondABorderGivesBothIDsBack(t *testing.T) {
	p, before := crossMerged(0, math.MaxInt)
	if after := idsOf(cutAt(p.cuts[1], 238, 0)); !slices.Equal(after, []string{before[0].ID, before[1].ID}) {
		t.Errorf("the vessels were %s and %s, and are %v", before[0].ID, before[1].ID, after)
	}
}

func TestAVesselThatLeftAMergeBeyondABorderIsLostOnceThatIsUndone(t *testing.T) {
	known.Bug(t, "W-330")
	for gone := range 2 {
		p, before := crossMerged(gone, 60)
		var lost []api.LostVessel
		for index := range p.sectors {
			watch, _ := cutAt(p.cuts[index], 238, 0).Watch()
			lost = append(lost, watch.SearchLost("")...)
		}
		if len(lost) != 1 {
			t.Errorf("one of %s and %s has gone, and the lost are %v", before[0].ID, before[1].ID, lost)
		}
	}
}
