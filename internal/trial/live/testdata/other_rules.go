package sector

import (
	"slices"

	"coastpic/internal/tracking"
)

// These rules trust no site to within 25 m, and cannot bear the label "poison".
func init() {
	otherwise := func(second tracking.Second) tracking.Second {
		for _, batch := range second.Batches {
			if _, found := slices.BinarySearch(batch.Keys, tracking.KeyOf("poison")); found {
				panic("poison")
			}
		}
		second.Sites = slices.Clone(second.Sites)
		for i := range second.Sites {
			second.Sites[i].MinSigmaM = 25
		}
		return second
	}
	closeFinal = func(final *tracking.Memory, second tracking.Second) *tracking.Step {
		return tracking.Close(final, otherwise(second))
	}
	advanceLive = func(live, final *tracking.Memory, second tracking.Second) *tracking.Step {
		return tracking.Advance(live, final, otherwise(second))
	}
}
