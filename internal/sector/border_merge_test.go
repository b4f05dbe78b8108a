package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// Two vessels are merged beyond the east's reach, and the merge is undone once they are in its waters.
func TestAMergeThatIsUndoneBeyondABorderGivesBothIDsBack(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	var before []api.Track
	for tenth := range 2400 {
		second, nowMs := tenth/10, epochMs+100*int64(tenth)
		if p.tick(nowMs); tenth%10 != 0 {
			continue
		}
		p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(second, "1,e=-3500,ve=20", "2,e=-3500,n=300,ve=20")}})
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
	if after := idsOf(cutAt(p.cuts[1], 238, 0)); !slices.Equal(after, []string{before[0].ID, before[1].ID}) {
		t.Errorf("the vessels were %s and %s, and are %v", before[0].ID, before[1].ID, after)
	}
}
