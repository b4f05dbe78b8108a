package score

import (
	"testing"

	"coastpic/internal/known"
)

// Promise 5 is an ANEES of at most 1, and 98.5% inside. A run with no limit on those passes `make trial` whatever it reads.
func TestEveryKindOfRunIsHeldToPromiseFive(t *testing.T) {
	known.Bug(t, "T-13")
	for name, troubles := range map[string]Troubles{
		"honest sites":         {},
		"real hulls":           {Hulls: true},
		"wrong sites":          {WrongSites: true},
		"attacks":              {Attacks: true},
		"spoofers among hulls": {Hulls: true, FalseBroadcasts: true},
		"a quiet coast":        {OddObject: true},
	} {
		for _, measure := range []string{"anees", "in", "gross"} {
			if _, limited := troubles.limits()[measure]; !limited {
				t.Errorf("a run with %s has no limit on %q", name, measure)
			}
		}
	}
}
