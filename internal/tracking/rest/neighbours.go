package rest

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// addNeighbours brings in the vessels that the rules may look at, around those that are awake and the local tracks that have none.
func (w *waking) addNeighbours() {
	w.indexSenders()
	found := make([][]int32, (len(w.Outlines)+state.Grain-1)/state.Grain+len(w.sites))
	parallel.Ranges(len(w.Outlines), state.Grain, func(first, end int) {
		for g := first; g < end; g++ {
			const ahead = 4
			if next := min(g+ahead, end-1); w.roles[next] == state.Awake {
				prefetchHorizon(w.before.Vessels[next])
			}
			if w.roles[g] == state.Awake && w.Gatherings[g].YoungMs != math.MaxInt32 {
				found[first/state.Grain] = w.appendNeighbours(found[first/state.Grain], g)
			}
		}
	})
	bySite := found[len(found)-len(w.sites):]
	parallel.Each(len(w.sites), 1, func(number int) {
		for k := range w.Glimpses[number] {
			if seen := &w.Glimpses[number][k]; seen.Vessel == scene.None || seen.Stirs && seen.Standing == scene.Current {
				t := &w.sites[number].Tracks[k]
				vaguestM2 := [2]float32{float32(t.Report.Cov[gaussian.EE]), float32(t.Report.Cov[gaussian.NN])}
				bySite[number] = w.appendAround(bySite[number], new(w.now.AsSent(t)), vaguestM2, closeM)
			}
		}
	})
	for _, some := range found {
		for _, h := range some {
			w.roles[h] = state.Passive
		}
	}
}

// These are how far the rules look around a vessel: for its crowd, for its hull's other parts, for a vessel that a lone track may be of,
// and for the sender of a broadcast.
const closeM, hullM, loneM, senderM = 200, 300, 1000, 2500

// appendNeighbours appends the resting ones of a vessel that is awake.
func (w *waking) appendNeighbours(list []int32, g int) []int32 {
	o, a, v := &w.Outlines[g], &w.Gatherings[g], w.before.Vessels[g]
	vaguestM2, horizonM := a.VaguestM2, horizonM(v, o, w.now)
	if a.Voices > fewVoices {
		vaguestM2 = [2]float32{2 * o.Spread[0], 2 * o.Spread[2]}
	}
	if a.Narrow = horizonM == 0; mayBeSentFromElsewhere(v) {
		for h := range w.Senders.Within(&o.Point, geo.ScaleAt(o.Lat), senderM, senderM) {
			list = append(list, h)
		}
	}
	return w.appendAround(list, &o.Point, vaguestM2, horizonM)
}

// appendAround appends the resting vessels within the gate of some variances, east and north, or within some distance.
func (w *waking) appendAround(list []int32, p *gaussian.Point, vaguestM2 [2]float32, leastM float64) []int32 {
	const gate, typicalM2 = 36, 15 * 15
	eastM, northM := math.Sqrt(gate*float64(max(vaguestM2[0], typicalM2))), math.Sqrt(gate*float64(max(vaguestM2[1], typicalM2)))
	for h := range w.Index.Within(p, geo.ScaleAt(p.Lat), max(eastM, leastM), max(northM, leastM)) {
		if w.roles[h] == state.Resting {
			list = append(list, h)
		}
	}
	return list
}

// indexSenders lists the resting vessels that may send another's broadcast. Any other that may is awake.
func (w *waking) indexSenders() {
	w.Senders.Reset()
	for g := range int32(len(w.Outlines)) {
		if o := &w.Outlines[g]; w.roles[g] == state.Resting && o.Silent {
			w.Senders.Add(&o.Point, g)
		}
	}
	w.Senders.Sort()
}

func mayBeSentFromElsewhere(v *state.Vessel) bool {
	return v.MMSI != 0 && !v.Dark && (v.Silence > 0 && !v.IsBorneOut() || v.Told.IsInDoubt() || v.Told.UnmatchedS > 0)
}

// horizonM returns how far around a vessel the rules may look at any other, beyond its sources' gates. Whether a well seen one is in
// a crowd changes slowly, so that waits for the review of its waters.
func horizonM(v *state.Vessel, o *state.Outline, now *state.Moment) float64 {
	switch {
	case v.Told.IsInDoubt() && !v.Dark: // its sender may lie under another false broadcast
		return senderM
	case v.Shown && !v.IsBorneOut() && (v.Sightings == 0 || v.Dark && v.Silence > v.Feeds):
		return loneM
	case !v.IsBorneOut() || v.Feeds < state.Corroborated || mayBeSentFromElsewhere(v) || now.Hulls.Share > 0 && (v.Dark || v.Hull.LengthM > state.ShipM):
		return hullM
	case o.InCrowd || now.TimeMs-v.FoundedMs < state.YoungMs || now.IsReviewAt(&o.Point) || o.IsSettled() && !o.InRounds && o.DueMs <= now.TimeMs:
		return closeM
	}
	return 0
}

func prefetchHorizon(v *state.Vessel) {
	prefetch.Value(&v.MMSI)
	prefetch.Value(&v.Verdict)
	prefetch.Value(&v.Told)
	prefetch.Value(&v.Hull)
	prefetch.Head(&v.Sightings)
}

// addWatersOf brings in all the vessels around a site's tracks, which may be displaced from theirs.
func (w *waking) addWatersOf(number int) {
	const marginM = 2000
	south, north, west, east := math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)
	for k := range w.Glimpses[number] {
		if w.Glimpses[number][k].Standing != scene.Ended {
			p := w.now.AsSent(&w.sites[number].Tracks[k])
			south, north, west, east = min(south, p.Lat), max(north, p.Lat), min(west, p.Lon), max(east, p.Lon)
		}
	}
	scale := geo.ScaleAt(max(-south, north))
	lat, lon := marginM/scale.NorthM, marginM/scale.EastM
	for g := int32(0); south <= north && int(g) < len(w.Outlines); g++ {
		if o := &w.Outlines[g]; !w.Asleep[g] && south-lat < o.Lat && o.Lat < north+lat && west-lon < o.Lon && o.Lon < east+lon {
			w.raise(g, state.Passive)
		}
	}
}
