package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

func TestOneSitesFalseCollisionsHideNoRealOne(t *testing.T) {
	s := newStage(t)
	headOn(s, 20)
	for i := range 800 {
		side := float64(2*(i%2) - 1)
		ghost := s.add(fmt.Sprint("0-", i), uint32(211_000_000+i), vector{500 * side, 5000 + float64(i%40)}, vector{-5 * side, 0})
		ghost.Sources = []api.Source{{Site: "hostile", Label: ghost.ID, Weight: 1}}
	}
	s.run(70)
	if !slices.ContainsFunc(s.memory.Raised, func(a *api.Alert) bool { return slices.Equal(a.Tracks, []string{"A", "B"}) }) {
		t.Errorf("the real collision is not among %d alerts", len(s.memory.Raised))
	}
}
