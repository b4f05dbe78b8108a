package coast

import (
	"strings"
	"testing"

	"coastpic/api"
)

func TestABadZoneIsExplained(t *testing.T) {
	triangle := [][2]float64{{0, 0}, {1, 0}, {0, 1}}
	for words, zone := range map[string]api.Zone{
		`"id"`:               {Polygon: triangle},
		"at least 3":         {ID: "z", Polygon: [][2]float64{{0, 0}, {1, 1}, {0, 0}}},
		"cross":              {ID: "z", Polygon: [][2]float64{{0, 0}, {1, 1}, {1, 0}, {0, 1}}},
		"in a line":          {ID: "z", Polygon: [][2]float64{{0, 0}, {1, 1}, {2, 2}}},
		"on the Earth":       {ID: "z", Polygon: [][2]float64{{0, 0}, {1, 100}, {2, 2}}},
		"be muted":           {ID: "z", Polygon: triangle, Mute: []api.AlertKind{api.AlertDistress}},
		"no kind":            {ID: "z", Polygon: triangle, Mute: []api.AlertKind{"noise"}},
		`"most_knots"`:       {ID: "z", Polygon: triangle, MostKnots: -1},
		`"longest_stay_s"`:   {ID: "z", Polygon: triangle, LongestStayS: 1e9},
		"1 different points": {ID: "z", Polygon: triangle, Line: [][2]float64{triangle[0], triangle[0]}},
		"point 2 of the":     {ID: "z", Polygon: triangle, Line: [][2]float64{triangle[0], {77, 77}}},
		`"entry"`:            {ID: "z", Polygon: triangle, Entry: "all"},
	} {
		if err := CheckZone(zone); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want an error with %q", err, words)
		}
	}
}

func TestARingMayBeClosedHollowedAndAcrossTheAntimeridian(t *testing.T) {
	corners := [][2]float64{{179, 0}, {-179, 0}, {-179, 2}, {180, 1}, {179, 2}, {179, 0}}
	if err := CheckZone(api.Zone{ID: "z", Polygon: corners}); err != nil {
		t.Fatal(err)
	}
	ring := NewRing(corners)
	for p, want := range map[[2]float64]bool{{179.5, 1}: true, {-179.1, 1.5}: true, {180, 1.5}: false, {178, 1}: false, {0, 1}: false} {
		if ring.Contains(p[1], p[0]) != want {
			t.Errorf("%v: inside is not %v", p, want)
		}
	}
}
