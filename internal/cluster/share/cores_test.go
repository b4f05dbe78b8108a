package share

import (
	"context"
	"testing"
)

func TestWorkWaitsForACoreOfItsOwnHolder(t *testing.T) {
	greedy, leave := context.WithCancel(WithCores(t.Context(), make(Cores, 1)))
	defer leave()
	Compute(greedy, func() {
		if !Compute(WithCores(t.Context(), make(Cores, 1)), func() {}) {
			t.Error("another holder's work was not done")
		}
		leave()
		Compute(greedy, func() { t.Error("work was done while the holder's one core was busy") })
	})
}
