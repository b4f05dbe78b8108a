package placement

import (
	"cmp"
	"slices"
)

// Lead is who leads a log, and who could. A leader sends each record to all the other replicas.
type Lead struct {
	Log, Leader string
	Heirs       []string
	Load        float64
}

// A handover stalls the log for a moment, so it must save this share of the leader's burden.
const worthHandingOver = 0.25

// Handovers returns the leads that a node should give up one of, the best first. A node's burden is the load
// of all that it leads, and a handover must leave the heir's well below what the leader's was.
func Handovers(leads []Lead, node string) (moves []Move) {
	burden := map[string]float64{}
	for _, l := range leads {
		burden[l.Leader] += l.Load
	}
	worse := map[Move]float64{} // of the two burdens afterwards
	for _, l := range leads {
		for _, heir := range l.Heirs {
			if taken := burden[heir] + l.Load; l.Leader == node && taken <= (1-worthHandingOver)*burden[node] {
				move := Move{l.Log, node, heir}
				moves, worse[move] = append(moves, move), max(taken, burden[node]-l.Load)
			}
		}
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(worse[a], worse[b]) })
	return moves
}
