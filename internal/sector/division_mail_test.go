package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

var divideAt30 = sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}}

func TestAHalfWaitsForTheOtherToStartOnItsOwnNodes(t *testing.T) {
	p := newPair(halvedCoast(), promptly)
	p.slowFinals = []stall{{1, 30, 38}}
	p.apply(0, epochMs, divideAt30)
	p.sail(0, 60)
	for _, cut := range slices.Concat(p.cuts...) {
		if picture, _ := cut.Tiles[0].Picture(); cut.Final && (picture.MissedMs != 0 || picture.Unheard != nil) {
			t.Fatalf("the final of second %d lacks mail", (cut.TimeMs-epochMs)/1000)
		}
	}
}

// The other half's outbox still has a notice of the whole, about a ship whose label has since gone to a boat.
func TestAHalfPassesOverTheNoticesOfTheWhole(t *testing.T) {
	p := newPair(halvedCoast(), promptly)
	p.apply(0, epochMs, divideAt30)
	p.sail(0, 30)
	p.tick(milliseconds(30))
	boat := parseReport(crossers[4], 20)
	departed := border.Claim{ID: "7G725564", Title: border.Title{SinceMs: epochMs}, Lat: boat.Lat, Lon: boat.Lon, Labels: []tracking.Label{{Site: "a", Label: "5"}, {Site: "b", Label: "5"}}}
	for index := range p.sectors {
		p.apply(index, milliseconds(30), sector.Record{Mail: &sector.Mail{Notices: []border.Notice{{From: "s1", TimeMs: milliseconds(2), Claims: []border.Claim{departed}}}}})
	}
	p.sail(30, 45)
	for at, ids := range p.shown(t) {
		if slices.Contains(ids["5"], departed.ID) {
			t.Fatalf("at %v the boat has the ship's id", at)
		}
	}
}

func TestADivisionWaitsForItsNeighboursMailUnlessThatIsAlwaysSlow(t *testing.T) {
	row := coast.Coast{Bounds: coast.Bounds{South: 50, East: 1.5, North: 50.2}, SitesPerRegion: 1, SitesPerSector: 3}
	row.Borders = []coast.Border{{Lat: 50.1, Lon: 0.5, Runs: coast.NorthSouth}}
	for i, id := range []string{"a", "b", "c"} {
		row.Sites = append(row.Sites, coast.Site{ID: id, Kind: coast.AIS, Lat: 50.1, Lon: 0.25 + 0.5*float64(i), RangeM: 30_000})
	}
	// Each is how many seconds the mail is behind in one half minute after another. The sector divides as the last ends.
	for _, behindS := range [][]int{{0}, {1, 0}, {9, 9, 9, 0}, {9, 2, 0}, {2, 9, 2, 2, 0}, {3, 3, 3}} {
		s := sector.New(coast.NewLayout(row), 1)
		for second := -2; second < 30*len(behindS); second++ {
			complete := sector.Span{AfterMs: 1000, ThroughMs: milliseconds(float64(second - 10))}
			if second == 0 {
				s.Apply(epochMs, sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s2"}})
			} else if second > 0 {
				complete.ThroughMs -= 1000 * int64(behindS[second/30])
			}
			s.Apply(milliseconds(float64(second)+0.2), sector.Record{Mail: &sector.Mail{Watermark: &sector.Watermark{From: "s1", Letters: complete, Notices: complete}}})
		}
		wantMs := milliseconds(float64(30 * len(behindS)))
		foreseen, due := s.DivisionBy(wantMs)
		if s.Apply(wantMs, sector.Record{}); !due || foreseen.AtMs != wantMs || !slices.Contains(s.Divisions(), foreseen) {
			t.Errorf("with mail %v s behind, it foresaw %v, %v, and made %v", behindS, foreseen, due, s.Divisions())
		}
		if changes := s.Sites().Changes().Changes; len(changes) != 1 || changes[0].Act.EffectMs != wantMs {
			t.Errorf("with mail %v s behind, the changes are %+v", behindS, changes)
		}
	}
}
