package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func carryOut(t *testing.T, regions []Region, next func() (Move, bool)) {
	moves := 0
	for move, more := next(); more; move, more = next() {
		r := regions[slices.IndexFunc(regions, func(r Region) bool { return r.ID == move.Region })]
		if moves++; slices.Contains(r.Replicas, move.To) || moves > 3*len(regions) {
			t.Fatalf("move %d, %+v, of a region on %v", moves, move, r.Replicas)
		}
		r.Replicas[slices.Index(r.Replicas, move.From)] = move.To
	}
}

func TestGrowingAndDrainingKeepTheLoadEven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	nodes := []string{"n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8"}
	regions := make([]Region, 40)
	for i := range regions {
		regions[i] = Region{fmt.Sprint(i), 1 + random.Float64(), Initial(i, nodes[:3], 3)}
	}
	regions[0].Load = 12 // a strait
	checkEven := func(nodes []string) {
		t.Helper()
		var total, most float64
		for node, load := range loads(regions) {
			if total, most = total+load, max(most, load); !slices.Contains(nodes, node) {
				t.Errorf("%s still has a region", node)
			}
		}
		if mean := total / float64(len(nodes)); most > 1.1*mean {
			t.Errorf("the busiest node has %.1f, and the mean is %.1f", most, mean)
		}
	}
	carryOut(t, regions, func() (Move, bool) { return Level(regions, nodes) })
	checkEven(nodes)
	carryOut(t, regions, func() (Move, bool) { return Vacate(regions, "n1", nodes[1:]) })
	carryOut(t, regions, func() (Move, bool) { return Level(regions, nodes[1:]) })
	checkEven(nodes[1:])
}

func TestOnlyACrowdedNodeIsRelievedUnasked(t *testing.T) {
	var nodes []string
	for i := range 32 {
		nodes = append(nodes, fmt.Sprint("n", i))
	}
	regions := make([]Region, 64)
	for i := range regions {
		regions[i] = Region{fmt.Sprint(i), float64(14 + i%7), Initial(i, nodes, 3)}
	}
	always := func(string) bool { return true }
	if move, made := Relieve(WithHeadroom(regions), nodes, 0, always); made {
		t.Errorf("a nearly even cluster makes the move %+v", move)
	}
	regions[32].Load = 89
	regions = WithHeadroom(regions)
	if move, made := Relieve(regions, nodes, 1000, always); made {
		t.Errorf("a light cluster makes the move %+v", move)
	}
	carryOut(t, regions, func() (Move, bool) { return Relieve(regions, nodes, 0, always) })
	for _, node := range regions[32].Replicas {
		if load := loads(regions)[node]; load != regions[32].Load {
			t.Errorf("%s has %.0f beside the strait", node, load-regions[32].Load)
		}
	}
}
