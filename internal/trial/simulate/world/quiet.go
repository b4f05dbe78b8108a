package world

import (
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// addQuiet adds the few boats that a short-ranged radar at the strait has in common with a receiver,
// and the one object on which the two will disagree.
func (w *World) addQuiet(q scenario.Quiet) {
	const driftM, driftFromS, buoyApartM = 300, 30, 200
	random := chance.New(w.seed, "quiet", 0)
	share := random.Float64()
	for range q.Boats[0] + int(share*share*float64(q.Boats[1]-q.Boats[0]+1)) {
		w.launchNearStrait()
	}
	switch q.Odd {
	case scenario.DriftingFix:
		boat := w.launchNearStrait()
		boat.Strata |= truth.Odd
		drift := scenario.Deceit{Spell: scenario.Spell{FromS: driftFromS}, OffsetM: span{driftM, driftM}, DriftMps: span{1.5, 6}}
		boat.transponder.spoofs = []spoof{newSpoof(drift, random, random)}
	case scenario.BuoyAndBoat:
		at, own := w.Sea.fairway(w.nearStrait(random).anywhere()), w.nextStream()
		w.add(newPilot(yacht, anchored(at), own), yacht, 0, own).Strata |= truth.Odd | truth.Stealthy
		w.layBuoy(at.Plus(plane.Vector{X: buoyApartM * random.Sign()}), w.nextStream()).Strata |= truth.Odd
	}
}

func (w *World) nearStrait(random chance.Stream) beat {
	const reachM = 2000
	return beat{w.Sea, -reachM, reachM, random}
}

func (w *World) launchNearStrait() *Vessel {
	random := w.nextStream()
	return w.add(newPilot(tug, w.nearStrait(random).roaming(span{300, 1200}), random), tug, 0, random)
}
