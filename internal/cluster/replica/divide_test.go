package replica

import (
	"testing"

	"coastpic/internal/coast"
)

// To take a division back ends a sector, with all that it has saved. One replica may have miscomputed, or not have heard of it.
func TestADivisionIsTakenBackOnlyOnTheWordOfMostReplicas(t *testing.T) {
	d := coast.Division{From: "s1", To: "s2", AtMs: 30_000}
	lacks := Status{Node: "n1", Phase: Current, Passed: &Passed{ClockMs: 40_000}}
	for name, c := range map[string]struct {
		other  Status
		wanted bool
	}{
		"lacks it too":       {Status{Node: "n2", Phase: Current, Passed: lacks.Passed}, true},
		"is of another log":  {Status{Node: "n4", Phase: Current, Passed: lacks.Passed}, false},
		"has made it":        {Status{Node: "n2", Phase: Current, Passed: &Passed{ClockMs: 40_000, Divisions: []coast.Division{d}}}, false},
		"has not reached it": {Status{Node: "n2", Phase: Current, Passed: &Passed{ClockMs: 29_000}}, false},
		"has an old log":     {Status{Node: "n2", Phase: CatchingUp, Passed: lacks.Passed}, false},
		"does not say":       {Status{Node: "n2", Phase: Current}, false},
	} {
		if got := mostLack(d, []Status{lacks, c.other}, []string{"n1", "n2", "n3"}); got != c.wanted {
			t.Errorf("if a second replica %s, taking it back is %v", name, got)
		}
	}
}
