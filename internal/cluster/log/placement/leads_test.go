package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Three nodes hold a strait and fifteen quiet logs. The first begins with every lead.
func TestLeadsSettleByLoadAndNoiseDoesNotMoveThem(t *testing.T) {
	random, nodes := rand.New(rand.NewPCG(1, 1)), []string{"a", "b", "c"}
	leads := make([]Lead, 16)
	for i := range leads {
		leads[i] = Lead{Log: fmt.Sprint(i), Leader: "a"}
	}
	round := func() (handovers int) {
		for _, node := range nodes {
			for i := range leads {
				leads[i].Load = map[bool]float64{true: 200, false: 15}[i == 0] * (0.9 + 0.2*random.Float64())
				leads[i].Heirs = slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return n == leads[i].Leader })
			}
			if moves := Handovers(leads, node); len(moves) > 0 {
				leads[slices.IndexFunc(leads, func(l Lead) bool { return l.Log == moves[0].Log })].Leader = moves[0].To
				handovers++
			}
		}
		return handovers
	}
	for range 100 {
		round()
	}
	led := map[string]int{}
	for _, l := range leads {
		led[l.Leader]++
	}
	if strait := leads[0].Leader; led[strait] > 2 || len(led) < len(nodes) {
		t.Errorf("%s leads the strait, and the nodes lead %v", strait, led)
	}
	later := 0
	for range 1000 {
		later += round()
	}
	if later > 2 { // rare noise may still find a better balance, but never undoes one
		t.Errorf("%d leads moved after they had settled", later)
	}
}
