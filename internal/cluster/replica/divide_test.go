package replica

import (
	"testing"

	"coastpic/internal/coast"
)

// To take a division back ends a sector, with all that it has saved. One replica may have miscomputed, or not have heard of it.
func TestADivisionIsTakenBackOnlyOnTheWordOfMostReplicas(t *testing.T) {
	d := coast.Division{From: "s1", To: "s2", AtMs: 30_000}
	lacks := Status{Phase: Current, Passed: &Passed{ClockMs: 40_000}}
	for name, c := range map[string]struct {
		other  Status
		wanted bool
	}{
		"lacks it too":       {lacks, true},
		"has made it":        {Status{Phase: Current, Passed: &Passed{40_000, []coast.Division{d}}}, false},
		"has not reached it": {Status{Phase: Current, Passed: &Passed{ClockMs: 29_000}}, false},
		"has an old log":     {Status{Phase: CatchingUp, Passed: lacks.Passed}, false},
		"does not say":       {Status{Phase: Current}, false},
	} {
		if got := mostLack(d, []Status{lacks, c.other}, 3); got != c.wanted {
			t.Errorf("if a second replica %s, taking it back is %v", name, got)
		}
	}
}
