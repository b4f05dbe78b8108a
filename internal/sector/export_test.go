package sector

import (
	"slices"
	"testing"

	"coastpic/internal/tracking"
)

// PanicAt makes the final step, the live step or both panic when they read a report with some label, until the test ends.
func PanicAt(t *testing.T, label string, final, live bool) {
	t.Cleanup(func() { closeFinal, advanceLive = tracking.Close, tracking.Advance })
	check := func(wanted bool, second tracking.Second) {
		for _, batch := range second.Batches {
			if wanted && slices.Contains(batch.Keys, tracking.KeyOf(label)) {
				panic("poison")
			}
		}
	}
	closeFinal = func(before *tracking.Memory, second tracking.Second) *tracking.Step {
		check(final, second)
		return tracking.Close(before, second)
	}
	advanceLive = func(before, closed *tracking.Memory, second tracking.Second) *tracking.Step {
		check(live, second)
		return tracking.Advance(before, closed, second)
	}
}

// Belief returns the existence of a track before the cap on a newcomer's.
func (c *Cut) Belief(id string) float64 { return c.step().Belief(id) }

// Memory returns the memory that the cut's step leaves.
func (c *Cut) Memory() *tracking.Memory { return c.step().Memory() }
