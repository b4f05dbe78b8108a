package replica

import (
	"slices"
	"strings"
	"testing"

	"coastpic/internal/cluster/log"
)

// placed names each node by a letter, and a witness by a capital.
func placed(nodes string) (p log.State) {
	for node := range strings.SplitSeq(nodes, "") {
		p.Members = append(p.Members, node)
		if node == strings.ToLower(node) {
			p.Replicas = append(p.Replicas, node)
		}
	}
	return p
}

func TestAReplicaRecordsOnlyWhileAMajorityOfOthersAreWell(t *testing.T) {
	own := Status{Node: "c", Phase: Current, Yields: true}
	well := []Status{{Node: "a", Phase: Current, Digests: []Digest{{1000, "x"}}}, {Node: "b", Phase: Current, Digests: []Digest{{1000, "x"}}}, own}
	if !othersSuffice(own, well, placed("abc")) {
		t.Error("two that are well do not suffice")
	}
	for name, spoil := range map[string]func(*Status){
		"is behind":          func(s *Status) { s.Phase = CatchingUp },
		"has stalled":        func(s *Status) { s.Stalled = "why" },
		"means to record":    func(s *Status) { s.Yields = true },
		"writes no history":  func(s *Status) { s.Unwritten = true },
		"has other rules":    func(s *Status) { s.Rules = "new" },
		"has been moved off": func(s *Status) { s.Node = "d" },
		"differs":            func(s *Status) { s.Digests = []Digest{{1000, "y"}} },
	} {
		all := slices.Clone(well)
		if spoil(&all[1]); othersSuffice(own, all, placed("abc")) {
			t.Errorf("it would record beside one that %s", name)
		}
	}
}
