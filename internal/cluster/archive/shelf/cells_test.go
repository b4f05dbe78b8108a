package shelf

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestASealMayHoldEveryTimeThatItHasHoweverMany(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{9, 3000, 60_000} {
		timesMs := []int64{math.MinInt64, math.MaxInt64, 0, -1}
		for range count {
			timesMs = append(timesMs, random.Int64N(1<<(20+random.IntN(42)))-1<<30)
		}
		var seal Seal
		seal.BeginTimes(new(Seal))
		for _, ms := range timesMs {
			seal.AddTime(ms)
		}
		if seal.EndTimes(); len(seal.Cells) == 0 || len(seal.Cells) > mostCellBytes {
			t.Errorf("%d times take %d bytes", count, len(seal.Cells))
		}
		for _, ms := range timesMs[:min(len(timesMs), 1000)] {
			if !seal.MayHold(Times{ms, ms}) {
				t.Fatalf("among %d times, an export would miss %d", count, ms)
			}
		}
	}
}
