package local

import (
	"math/rand/v2"
	"testing"

	"coastpic/internal/tracking/scan"
)

func TestNearAgesPassesEveryMarkThatMatches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		mark := VelocityMark{int16(random.IntN(64) - 32), int16(random.Uint32())} // one axis where it wraps, for the borrows
		var recent [recentMarks]VelocityMark
		for age := range recent {
			recent[age] = VelocityMark{int16(random.Uint32()), int16(random.Uint32())}
		}
		age := random.IntN(recentMarks)
		recent[age] = VelocityMark{mark[0] + int16(random.IntN(33)-16), mark[1] + int16(random.IntN(33)-16)}
		if mark.matches(recent[age], mostRounding) && mark.nearAges(&recent)>>age&1 == 0 {
			t.Fatalf("%v was not passed at age %d of %v", mark, age, recent)
		}
	}
}

func TestFindNearFindsWhatFindDoes(t *testing.T) {
	var s Site
	for _, key := range []scan.Key{2, 3, 3, 3, 5, 8, 9, 9, 12, 14, 15, 17, 17} {
		s.Tracks = append(s.Tracks, Track{Key: key})
		for wanted := range scan.Key(20) {
			for near := range len(s.Tracks) + 3 {
				place, found := s.Find(wanted)
				if nearPlace, nearFound := s.FindNear(wanted, near); nearPlace != place || nearFound != found {
					t.Fatalf("key %d from %d of %d: got %d, want %d", wanted, near, len(s.Tracks), nearPlace, place)
				}
			}
		}
	}
}
