package associate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// muddledFleet returns boats in rows, with an echo from each of three radars. Some echoes are new, and some are in a neighbour's group.
func muddledFleet(boats int, seed uint64) (s *scene.Scene, groups []int32) {
	const sites, columns, apartM, sigmaM = 3, 10, 70, 20
	random := rand.New(rand.NewPCG(seed, 0))
	s = &scene.Scene{Groups: slices.Repeat([]scene.Group{{Parent: none}}, boats)}
	for site := range int32(sites) {
		s.Sites = append(s.Sites, scene.Site{Doubling: InitialDoubling})
		for boat := range boats {
			i := int32(len(s.Sources))
			source := scene.Source{Track: i, Site: site, Origin: site, Group: int32(boat), Existence: 1, Area: sigmaM * sigmaM, Scale: geo.ScaleAt(0)}
			place := gaussian.Vector{E: apartM * float64(boat%columns), N: apartM * float64(boat/columns)}
			source.Move(place.Plus(sigmaM, gaussian.Vector{E: random.NormFloat64(), N: random.NormFloat64()}), source.Scale)
			source.Cov.AddRound(sigmaM*sigmaM, 1)
			source.Info.SetInverse(&source.Cov)
			switch random.IntN(8) {
			case 0:
				source.Group, source.Former = int32(len(s.Groups)), none
				s.Groups = append(s.Groups, scene.Group{Parent: none, Fresh: true})
			case 1:
				source.Group = int32((boat + 1) % boats)
			}
			s.Groups[source.Group].Members, s.Sources = append(s.Groups[source.Group].Members, i), append(s.Sources, source)
		}
	}
	s.SettleAll()
	for g := range int32(len(s.Groups)) {
		groups = append(groups, g)
	}
	return s, groups
}

func TestRememberedCostsGiveTheMovesThatFreshOnesDo(t *testing.T) {
	laterMoves := 0
	for seed := range uint64(40) {
		var both [2]cluster
		for k := range both {
			var groups []int32
			both[k].Scene, groups = muddledFleet(20+60*int(seed%2), seed) // on each side of mostUnindexed
			both[k].load(groups)
		}
		quick, plain := &both[0], &both[1]
		moves := len(quick.turns) + 3
		for made := range mostRounds * moves {
			for k := range plain.turns {
				plain.turns[k].moves = 0
			}
			plain.splitAt, plain.mergedAt = 0, 0
			if plain.make(made%moves) && made >= moves {
				laterMoves++
			}
			quick.make(made % moves)
			if !slices.Equal(quick.Sources, plain.Sources) {
				t.Fatalf("seed %d: the groups differ after move %d", seed, made)
			}
		}
	}
	if laterMoves < 20 {
		t.Errorf("only %d moves came after the first round, which is too few to tell by", laterMoves)
	}
}
