package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

func TestOneSitesFalseCollisionsHideNoRealOne(t *testing.T) {
	s := newStage(t)
	headOn(s, 20)
	for i := range 800 {
		side := float64(2*(i%2) - 1)
		ghost := s.add(fmt.Sprint("0-", i), uint32(211_000_000+i), plane.Vector{East: 500 * side, North: 5000 + float64(i%40)}, plane.Vector{East: -5 * side, North: 0})
		ghost.Sources = []api.Source{{Site: "hostile", Label: ghost.ID, Weight: 1}}
	}
	s.run(70)
	if !slices.ContainsFunc(s.memory.Raised, func(a *api.Alert) bool { return slices.Equal(a.Tracks, []string{"A", "B"}) }) {
		t.Errorf("the real collision is not among %d alerts", len(s.memory.Raised))
	}
}

// Each ship rests on one honest site. The hostile one sends its ghosts at other vessels of that site, or heaps them up around those.
func TestOneSiteCannotSpendAnothersBudget(t *testing.T) {
	for name, ghostMps := range map[string]float64{"on course to collide": -4, "in company": 8} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			alone := func(track *api.Track, site string) {
				track.Sources = []api.Source{{Site: site, Label: track.ID, Weight: 1}}
			}
			alone(s.add("A", 235_000_001, plane.Vector{East: -150, North: 0}, plane.Vector{East: 6, North: 0}), "ais")
			alone(s.add("B", 235_000_002, plane.Vector{East: 150, North: 20}, plane.Vector{East: -6, North: 0}), "ais")
			for i := range 420 {
				alone(s.add(fmt.Sprint("0-", i), uint32(212_000_000+i), plane.Vector{East: 0, North: 5000 + float64(i%40)}, plane.Vector{East: 8, North: 0}), "ais")
			}
			for i := range 1000 {
				alone(s.add(fmt.Sprint("1-", i), uint32(211_000_000+i), plane.Vector{East: 300, North: 5000 + float64(i%40)}, plane.Vector{East: ghostMps, North: 0}), "hostile")
			}
			s.run(4)
			if !slices.ContainsFunc(s.memory.Raised, func(a *api.Alert) bool { return slices.Equal(a.Tracks, []string{"A", "B"}) }) {
				t.Errorf("the real collision is not among %d alerts", len(s.memory.Raised))
			}
		})
	}
}
