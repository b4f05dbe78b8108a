package learn

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// addLead takes in one second's comparisons.
func addLead(l *state.Lead, count, cosines float64) {
	const pooled, gain = 600, 0.15
	if count > 0 {
		keep := pooled / (pooled + count)
		l.Count, l.Cosines = float64(keep*l.Count)+count, float64(keep*l.Cosines)+cosines
		l.Lately += float64(gain * (cosines/count - l.Lately))
	}
}

// compareWithLagging holds a site's tracks against the sharpest track of each of their vessels whose site lags.
func compareWithLagging(l *state.Lead, number int, lagging []float64, s *scene.Scene, sites local.Sites) {
	var count, cosines float64
	sources := s.Sites[number].Sources
	for k := 0; k < len(sources); k += len(sources)/local.EnoughToPool + 1 {
		own := &s.Sources[sources[k]]
		if own.Standing != scene.Current {
			continue
		}
		var other *scene.Source
		for _, at := range s.Groups[own.Group].Members {
			source := &s.Sources[at]
			if lagging[source.Site] > 0 && source.Site != own.Site && source.Standing == scene.Current &&
				(other == nil || sites.TrackOf(source).Report.ClaimedM2() < sites.TrackOf(other).Report.ClaimedM2()) {
				other = source
			}
		}
		if other == nil {
			continue
		}
		d, slipM := own.From(&other.Point, own.Scale), sites.TrackOf(other).Slip.SumM
		if size := math.Sqrt(d.LengthM2() * gaussian.Length2(slipM)); size > 0 && size < math.Inf(1) {
			count, cosines = count+1, cosines+(float64(d.E*float64(slipM[0]))+float64(d.N*float64(slipM[1])))/size
		}
	}
	addLead(l, count, cosines)
}
