package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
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
