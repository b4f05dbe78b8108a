package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Three nodes hold a strait and fifteen quiet regions. The first begins with every lead, and is the slowest by far.
func TestLeadsSettleByCostAndNoiseDoesNotMoveThem(t *testing.T) {
	random, nodes := rand.New(rand.NewPCG(1, 1)), []string{"slow", "quick", "quick too"}
	leads := make([]Lead, 16)
	for i := range leads {
		leads[i] = Lead{Region: fmt.Sprint(i), Leader: "slow", CostsMs: map[string]int64{}}
	}
	round := func() (handovers int) {
		for _, node := range nodes {
			for i := range leads {
				costMs := map[bool]float64{true: 200, false: 15}[i == 0] * map[bool]float64{true: 3, false: 1}[node == "slow"]
				leads[i].CostsMs[node] = int64(costMs * (0.9 + 0.2*random.Float64()))
				leads[i].Heirs = slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return n == leads[i].Leader })
			}
			if moves := Handovers(leads, node); len(moves) > 0 {
				leads[slices.IndexFunc(leads, func(l Lead) bool { return l.Region == moves[0].Region })].Leader = moves[0].To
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
	if strait := leads[0].Leader; strait == "slow" || led[strait] > 5 || led["slow"] == 0 {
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
