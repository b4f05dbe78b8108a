package marks

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
)

// A merged manual track is shown as part of its host, but it outlives that: only an operator ends it. While the tracker has no host
// for it, it is shown again where the host was last drawn. It stays there, and its ellipse grows instead, since a sector whose
// waters it drifted into may never have had the host.

// Place is where a host was last drawn.
type Place struct {
	Lat, Lon float64
	// The sigmas are of that place, and of how fast the vessel may have left it since it was measured, at SeenMs.
	SigmaM, SigmaMps float64
	SeenMs           int64
}

func placeOf(t *api.Track, timeMs int64) Place {
	sigmaMps := math.Sqrt(float64(t.Ve*t.Ve) + float64(t.Vn*t.Vn) + t.Cov[7] + t.Cov[9])
	return Place{t.Lat, t.Lon, math.Sqrt(t.Cov[0] + t.Cov[4]), sigmaMps, cmp.Or(t.SeenMs, timeMs)}
}

// HeldBack returns the holders with their earlier places, wherever no sector is known to answer for a host in its new one.
func (all Holders) HeldBack(earlier Holders, isAnswered func(id string, lat, lon float64) bool) Holders {
	before, next := earlier.ByAct(), slices.Clone(all)
	for i, h := range next {
		if last := before[h.Act].Last; h.Last != last && !isAnswered(h.ID(), h.Last.Lat, h.Last.Lon) {
			next[i].Last = last
		}
	}
	return next
}

// leftBy returns a manual track as it is once its host has gone. A sector that has never drawn the host goes by what the operator saw.
func leftBy(m api.ManualTrack, merge *Mark, host Holder) *api.ManualTrack {
	const unknownMps = 10
	last := host.Last
	if seen := merge.Tracks[0]; last == (Place{}) {
		if seen.Lat == 0 && seen.Lon == 0 {
			return &m
		}
		last = Place{seen.Lat, seen.Lon, m.SigmaM, unknownMps, cmp.Or(seen.SeenMs, merge.EffectMs)}
	}
	m.Lat, m.Lon, m.Ve, m.Vn, m.TimeMs = last.Lat, last.Lon, 0, 0, last.SeenMs
	m.SigmaM, m.SigmaMps = last.SigmaM, max(leastSigmaMps, m.SigmaMps, last.SigmaMps)
	return &m
}
