package border

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// The west has one track just on its side of the border, with the older title. The east claims some of its labels.
func TestATrackListsOnlyTheIDOfARivalThatWillGiveWay(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerSector: 1, Sites: []coast.Site{
		{ID: "a", Kind: coast.Radar, Lat: 50, Lon: -1.1, RangeM: 30_000}, {ID: "b", Kind: coast.Radar, Lat: 50, Lon: -0.9, RangeM: 30_000},
	}})
	west, a1, a2 := SideOf(layout, 0), tracking.Label{Site: "a", Label: "1"}, tracking.Label{Site: "a", Label: "2"}
	b1, b2 := tracking.Label{Site: "b", Label: "1"}, tracking.Label{Site: "b", Label: "2"}
	for name, c := range map[string]struct {
		own, claimed []tracking.Label
		followed     []string
		want         int
	}{
		"the same vessel":                   {[]tracking.Label{a1, b1}, []tracking.Label{a1, b1}, nil, 1},
		"the east has heard only its own":   {[]tracking.Label{a1, b1}, []tracking.Label{b1}, nil, 1},
		"a tug that the west takes for one": {[]tracking.Label{a1, a2, b1, b2}, []tracking.Label{a2, b2}, nil, 0},
		"a tug that comes alongside":        {[]tracking.Label{a1, b2}, []tracking.Label{b2}, []string{"SHIP0000"}, 0},
	} {
		ship := api.Track{ID: "SHIP0000", State: api.State{Lat: 50, Lon: -1.001}}
		for _, label := range c.own {
			ship.Sources = append(ship.Sources, api.Source{Site: label.Site, Label: label.Label})
		}
		claim := Claim{ID: "0THER000", Title: Title{Before: 1, After: 1, FromMs: 20_000, SinceMs: 20_000}, Lat: 50, Lon: -0.9999, Labels: c.claimed}
		register, _ := Register{}.Review(west, nil, 10_000, []api.Track{ship}, nil)
		if register, _ = register.Review(west, nil, 30_000, []api.Track{ship}, []Notice{{Claims: []Claim{claim}, Followed: c.followed}}); len(register.Renamings) != c.want {
			t.Errorf("%s: it lists %v", name, register.Renamings)
		}
	}
}
