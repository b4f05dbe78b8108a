package tracking

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// addNeighbours brings in the vessels that the rules may look at, around those that are awake and the strands that have none.
func (w *waking) addNeighbours() {
	const gate, typicalM2, closeM = 36, 15 * 15, 200
	found := make([][]int32, (len(w.outlines)+grain-1)/grain+1)
	around := func(list *[]int32, p *gaussian.Point, vaguestM2 [2]float32, leastM float64) {
		eastM, northM := math.Sqrt(gate*float64(max(vaguestM2[0], typicalM2))), math.Sqrt(gate*float64(max(vaguestM2[1], typicalM2)))
		for h := range w.index.Within(p, geo.ScaleAt(p.Lat), max(eastM, leastM), max(northM, leastM)) {
			if w.roles[h] == resting {
				*list = append(*list, h)
			}
		}
	}
	parallel.Ranges(len(w.outlines), grain, func(first, end int) {
		for g := first; g < end; g++ {
			o, a := &w.outlines[g], &w.gatherings[g]
			if w.roles[g] != awake || a.youngMs == math.MaxInt32 {
				continue
			}
			vaguestM2, horizonM := a.vaguestM2, w.before.vessels[g].horizonM(o, w.now)
			if a.voices > fewVoices {
				vaguestM2 = [2]float32{2 * o.spread[0], 2 * o.spread[2]}
			}
			a.narrow = horizonM == 0
			around(&found[first/grain], &o.Point, vaguestM2, horizonM)
		}
	})
	for number := range w.sites {
		for k := range w.glimpses[number] {
			if seen := &w.glimpses[number][k]; seen.vessel == none || seen.stirs && seen.standing == scene.Current {
				t := &w.sites[number].strands[k]
				vaguestM2 := [2]float32{float32(t.report.Cov[gaussian.EE]), float32(t.report.Cov[gaussian.NN])}
				around(&found[len(found)-1], new(w.now.asSent(t)), vaguestM2, closeM)
			}
		}
	}
	for _, h := range slices.Concat(found...) {
		w.roles[h] = passive
	}
}

// horizonM returns how far around a vessel the rules may look, beyond its sources' gates. Whether a well seen one is in a crowd
// changes slowly, so that waits for the review of its waters.
func (v *vessel) horizonM(o *outline, now *moment) float64 {
	const closeM, hullM, loneM, senderM = 200, 300, 1000, 2500
	switch {
	case v.mmsi != 0 && !v.dark && (v.silence > 0 && !v.isBorneOut() || v.told.isInDoubt() || v.told.unmatchedS > 0):
		return senderM
	case v.shown && !v.isBorneOut():
		return loneM
	case v.feeds < corroborated || now.hulls.share > 0 && (v.dark || v.hull.LengthM > shipM):
		return hullM
	case o.inCrowd || now.TimeMs-v.foundedMs < youngMs || now.isReviewAt(&o.Point) || o.isSettled() && o.dueMs <= now.TimeMs:
		return closeM
	}
	return 0
}

// addWatersOf brings in all the vessels around a site's tracks, which may be displaced from theirs.
func (w *waking) addWatersOf(number int) {
	const marginM = 2000
	south, north, west, east := math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)
	for k := range w.glimpses[number] {
		if w.glimpses[number][k].standing != scene.Ended {
			p := w.now.asSent(&w.sites[number].strands[k])
			south, north, west, east = min(south, p.Lat), max(north, p.Lat), min(west, p.Lon), max(east, p.Lon)
		}
	}
	scale := geo.ScaleAt(max(-south, north))
	lat, lon := marginM/scale.NorthM, marginM/scale.EastM
	for g := int32(0); south <= north && int(g) < len(w.outlines); g++ {
		if o := &w.outlines[g]; !w.asleep[g] && south-lat < o.Lat && o.Lat < north+lat && west-lon < o.Lon && o.Lon < east+lon {
			w.raise(g, passive)
		}
	}
}
