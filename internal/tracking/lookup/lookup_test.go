package lookup

import (
	"math/rand/v2"
	"testing"
)

func TestATableAnswersAsAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, room := range []int{0, 1, 5000} {
		table, plain := New[uint64](room), map[uint64]int{}
		for range 5000 {
			key := random.Uint64N(3000) << random.UintN(30)
			want, wanted := plain[key]
			if got, found := table.Get(key); got != want || found != wanted || table.Has(key) != wanted {
				t.Fatalf("key %d has %d, %v for %d, %v", key, got, found, want, wanted)
			}
			plain[key] = random.IntN(4)
			table.Put(key, plain[key])
		}
		if table.Add(0); !table.Has(0) {
			t.Error("0 is a key like any other")
		}
	}
}
