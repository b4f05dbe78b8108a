package alerts

import (
	"maps"
	"testing"
)

func TestAFormerIdLeadsToThePresentOneUnlessItIsInUse(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, vector{}, vector{4, 0})
	s.run(5)
	for _, ids := range [][2]string{{"A", "B"}, {"B", "C"}} {
		s.rename(ids[0], ids[1])
		s.run(1)
	}
	s.add("B", 235_000_002, vector{5000, 0}, vector{4, 0})
	s.run(1)
	if got := s.memory.Renamed(); !maps.Equal(got, map[string]string{"A": "C"}) {
		t.Errorf("got %v", got)
	}
}
