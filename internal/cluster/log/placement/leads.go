package placement

import (
	"cmp"
	"slices"
)

// Lead is who leads a region, and who could. A leader draws each second's picture for the whole cluster.
type Lead struct {
	Region, Leader string
	Heirs          []string
	// CostsMs is how long each replica takes over a picture, or 0 if it cannot say yet. It is measured on
	// the finals, which all of them compute, so a handover does not change it.
	CostsMs map[string]int64
}

const (
	// idleCostMs is added to every cost, so that idle regions are shared out by their number.
	idleCostMs = 20
	// A handover stalls the log for a moment, so it must save this share of the leader's burden,
	// and at least an idle region's cost.
	worthHandingOver = 0.25
)

func (l Lead) costMs(node string) int64 {
	return idleCostMs + cmp.Or(l.CostsMs[node], l.CostsMs[l.Leader])
}

// Handovers returns the leads that a node should give up one of, the best first. A node's burden is the cost
// of all that it leads, and a handover must leave the heir's well below what the leader's was.
func Handovers(leads []Lead, node string) (moves []Move) {
	burdenMs := map[string]int64{}
	for _, l := range leads {
		burdenMs[l.Leader] += l.costMs(l.Leader)
	}
	worseMs := map[Move]int64{} // of the two burdens afterwards
	for _, l := range leads {
		if l.Leader != node {
			continue
		}
		for _, heir := range l.Heirs {
			takenMs := burdenMs[heir] + l.costMs(heir)
			if float64(burdenMs[node]-takenMs) >= max(idleCostMs, worthHandingOver*float64(burdenMs[node])) {
				move := Move{l.Region, node, heir}
				moves, worseMs[move] = append(moves, move), max(takenMs, burdenMs[node]-l.costMs(node))
			}
		}
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(worseMs[a], worseMs[b]) })
	return moves
}
