package alerts

import "testing"

func TestAFastCraftIsNotLostIfAnotherAsFastBeganBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		asideM, speedMps float64
		want             []string
	}{
		"its new track": {100, 18, nil},
		"a life raft":   {100, 1, []string{"lost [A]"}},
		"a stranger":    {2000, 18, []string{"lost [A]"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 0, vector{-1800, 0}, vector{18, 0})
			s.run(100)
			s.add("B", 0, vector{0, c.asideM}, vector{0, c.speedMps})
			s.run(10)
			delete(s.tracks, "A")
			s.run(60)
			s.expect(c.want...)
		})
	}
}
