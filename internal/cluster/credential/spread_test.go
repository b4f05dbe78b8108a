package credential

import (
	"strings"
	"testing"

	"coastpic/internal/cluster/log"
)

func TestARevocationHasSpreadOnlyOnceEveryMajorityHasANodeThatKnowsOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		replicas, told, heard, older string
		spread                       bool
	}{
		"most have it":                       {replicas: "a b c", told: "a b", spread: true},
		"most are heard, and hear nothing":   {replicas: "a b c", told: "a", heard: "b c"},
		"an older program is heard":          {replicas: "a b c", told: "a", older: "b", spread: true},
		"one is moving, and half have it":    {replicas: "a b c d", told: "a d"},
		"one is moving, and one lacks it":    {replicas: "a b c d", told: "a b d", spread: true},
		"two are moving, and those lack it":  {replicas: "a b c d e", told: "a d e"},
		"two are moving, and only one lacks": {replicas: "a b c d e", told: "a b d e", spread: true},
	} {
		told := map[string]bool{}
		for node := range strings.FieldsSeq(c.told) {
			told[node] = true
		}
		var reachable []log.NodeState
		for node := range strings.FieldsSeq(c.heard + " " + c.older) {
			reachable = append(reachable, log.NodeState{Name: node, Testifies: node != c.older})
		}
		presumeTold(reachable, told)
		if logs := untold([]log.State{{ID: "s1", Replicas: strings.Fields(c.replicas), Voters: 3}}, told); (logs == nil) != c.spread {
			t.Errorf("%s: the sectors that could go on without it are %v", name, logs)
		}
	}
}
