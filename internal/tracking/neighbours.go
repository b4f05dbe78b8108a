package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// addNeighbours brings in the vessels that the rules may look at, around those that are awake and the strands that have none.
func (w *waking) addNeighbours() {
	w.indexSenders()
	found := make([][]int32, (len(w.outlines)+grain-1)/grain+len(w.sites))
	parallel.Ranges(len(w.outlines), grain, func(first, end int) {
		for g := first; g < end; g++ {
			const ahead = 4
			if next := min(g+ahead, end-1); w.roles[next] == awake {
				w.before.vessels[next].prefetchHorizon()
			}
			if w.roles[g] == awake && w.gatherings[g].youngMs != math.MaxInt32 {
				found[first/grain] = w.appendNeighbours(found[first/grain], g)
			}
		}
	})
	bySite := found[len(found)-len(w.sites):]
	parallel.Each(len(w.sites), 1, func(number int) {
		for k := range w.glimpses[number] {
			if seen := &w.glimpses[number][k]; seen.vessel == none || seen.stirs && seen.standing == scene.Current {
				t := &w.sites[number].strands[k]
				vaguestM2 := [2]float32{float32(t.report.Cov[gaussian.EE]), float32(t.report.Cov[gaussian.NN])}
				bySite[number] = w.appendAround(bySite[number], new(w.now.asSent(t)), vaguestM2, closeM)
			}
		}
	})
	for _, some := range found {
		for _, h := range some {
			w.roles[h] = passive
		}
	}
}

// These are how far the rules look around a vessel: for its crowd, for its hull's other parts, for a vessel that a lone track may be of,
// and for the sender of a broadcast.
const closeM, hullM, loneM, senderM = 200, 300, 1000, 2500

// appendNeighbours appends the resting ones of a vessel that is awake.
func (w *waking) appendNeighbours(list []int32, g int) []int32 {
	o, a, v := &w.outlines[g], &w.gatherings[g], w.before.vessels[g]
	vaguestM2, horizonM := a.vaguestM2, v.horizonM(o, w.now)
	if a.voices > fewVoices {
		vaguestM2 = [2]float32{2 * o.spread[0], 2 * o.spread[2]}
	}
	if a.narrow = horizonM == 0; v.mayBeSentFromElsewhere() {
		for h := range w.senders.Within(&o.Point, geo.ScaleAt(o.Lat), senderM, senderM) {
			list = append(list, h)
		}
	}
	return w.appendAround(list, &o.Point, vaguestM2, horizonM)
}

// appendAround appends the resting vessels within the gate of some variances, east and north, or within some distance.
func (w *waking) appendAround(list []int32, p *gaussian.Point, vaguestM2 [2]float32, leastM float64) []int32 {
	const gate, typicalM2 = 36, 15 * 15
	eastM, northM := math.Sqrt(gate*float64(max(vaguestM2[0], typicalM2))), math.Sqrt(gate*float64(max(vaguestM2[1], typicalM2)))
	for h := range w.index.Within(p, geo.ScaleAt(p.Lat), max(eastM, leastM), max(northM, leastM)) {
		if w.roles[h] == resting {
			list = append(list, h)
		}
	}
	return list
}

// indexSenders lists the resting vessels that may send another's broadcast. Any other that may is awake.
func (w *waking) indexSenders() {
	w.senders.Reset()
	for g := range int32(len(w.outlines)) {
		if o := &w.outlines[g]; w.roles[g] == resting && o.silent {
			w.senders.Add(&o.Point, g)
		}
	}
	w.senders.Sort()
}

func (v *vessel) mayBeSentFromElsewhere() bool {
	return v.mmsi != 0 && !v.dark && (v.silence > 0 && !v.isBorneOut() || v.told.isInDoubt() || v.told.unmatchedS > 0)
}

// horizonM returns how far around a vessel the rules may look at any other, beyond its sources' gates. Whether a well seen one is in
// a crowd changes slowly, so that waits for the review of its waters.
func (v *vessel) horizonM(o *outline, now *moment) float64 {
	switch {
	case v.told.isInDoubt() && !v.dark: // its sender may lie under another false broadcast
		return senderM
	case v.shown && !v.isBorneOut() && (v.sightings == 0 || v.dark && v.silence > v.feeds):
		return loneM
	case !v.isBorneOut() || v.feeds < corroborated || v.mayBeSentFromElsewhere() || now.hulls.share > 0 && (v.dark || v.hull.LengthM > shipM):
		return hullM
	case o.inCrowd || now.TimeMs-v.foundedMs < youngMs || now.isReviewAt(&o.Point) || o.isSettled() && !o.inRounds && o.dueMs <= now.TimeMs:
		return closeM
	}
	return 0
}

func (v *vessel) prefetchHorizon() {
	prefetch.Value(&v.mmsi)
	prefetch.Value(&v.verdict)
	prefetch.Value(&v.told)
	prefetch.Value(&v.hull)
	prefetch.Head(&v.sightings)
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
