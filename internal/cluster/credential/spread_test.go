package credential

import (
	"strings"
	"testing"

	"coastpic/internal/cluster/log"
)

func TestARevocationHasSpreadOnlyOnceEveryMajorityHasANodeThatKnowsOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		voters, wanted, told string
		spread               bool
	}{
		"most have it":                             {voters: "a b c", wanted: "a b c", told: "a b", spread: true},
		"most have not said that they have it":     {voters: "a b c", wanted: "a b c", told: "a"},
		"one is moving, and half have it":          {voters: "a b c d", wanted: "a b d", told: "a d"},
		"two are moving, and those lack it":        {voters: "a b c", wanted: "a d e", told: "a d e"},
		"two are moving, and most of each have it": {voters: "a b c", wanted: "a d e", told: "a b d", spread: true},
		"an admission has left one out":            {voters: "a b", wanted: "a b c", told: "a b", spread: true},
	} {
		told := map[string]bool{}
		for node := range strings.FieldsSeq(c.told) {
			told[node] = true
		}
		if logs := untold([]log.State{{ID: "s1", Voters: [][]string{strings.Fields(c.voters), strings.Fields(c.wanted)}}}, told); (logs == nil) != c.spread {
			t.Errorf("%s: the sectors that could go on without it are %v", name, logs)
		}
	}
}
