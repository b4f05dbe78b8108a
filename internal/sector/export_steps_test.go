package sector

import (
	"testing"

	"coastpic/internal/tracking"
)

// BeforeFinalSteps shows each final step's memory to a function, until the test ends.
func BeforeFinalSteps(t *testing.T, look func(before *tracking.Memory)) {
	t.Cleanup(func() { closeFinal = tracking.Close })
	closeFinal = func(before *tracking.Memory, second tracking.Second) *tracking.Step {
		look(before)
		return tracking.Close(before, second)
	}
}
