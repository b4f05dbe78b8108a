package world

import (
	"math"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// addTraffic adds to a fleet the things that are hardest to track. A recording, which has no
// fairway, gets only the craft that follow its ships.
func (w *World) addTraffic(t scenario.Traffic) {
	random, fleet := chance.New(w.seed, "traffic", 0), len(w.vessels)
	for ship := range int32(fleet) {
		if w.vessels[ship].Strata&(truth.Long|truth.Anchored) != truth.Long {
			continue
		}
		if random.Happens(t.AlongsideShare) {
			w.attend(ship)
		}
		if random.Happens(t.ShadowedShare) {
			w.shadow(ship)
		}
	}
	if w.Sea == nil {
		return
	}
	count := func(share float64) int { return int(math.Ceil(share * float64(fleet))) }
	for range count(t.WeavingShare) {
		w.launchWeaver()
	}
	for range count(t.BuoyShare) {
		own := w.nextStream()
		x, _ := w.wholeSea(own).anywhere()
		w.layBuoy(w.Sea.fairway(x, 0.5+own.Sign()*own.Between(0.28, 0.48)), own)
	}
	const anchorageHolds, shipsApartM, yachtsApartM = 30, 450, 60
	for left := count(t.AnchoredShare); left > 0; left -= anchorageHolds {
		vessels := min(left, anchorageHolds)
		w.fillAnchorage(vessels/2, cargo, shipsApartM, random)
		w.fillAnchorage(vessels-vessels/2, yacht, yachtsApartM, random)
	}
}

func (w *World) wholeSea(random chance.Stream) beat {
	return beat{w.Sea, -w.Sea.lengthM / 2, w.Sea.lengthM / 2, random}
}

func (w *World) launchWeaver() {
	random := w.nextStream()
	roam := w.wholeSea(random).roaming(span{900, longestLegM})
	flatOut := func() waypoint { return waypoint{at: roam().at, pace: 1} }
	p := newPilot(skiff, flatOut, random)
	p.weaveS = random.Between(20, 40)
	w.add(p, skiff, math.Sqrt(w.darkShare), random).Strata |= truth.Weaving
}

func (w *World) layBuoy(at plane.Vector, random chance.Stream) *Vessel {
	laid := w.add(newPilot(buoy, anchored(at), random), buoy, 1, random)
	laid.Strata |= truth.Fixed
	return laid
}
