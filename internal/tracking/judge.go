package tracking

import (
	"math"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
)

const (
	// A track is confirmed at the first probability, and withdrawn below the second.
	confirmExistence, withdrawExistence = 0.5, 0.2
	// One site's word is taken at once if it is this sure and has seldom been wrong.
	sureExistence, cleanClutter = 0.9, 0.3
	// Otherwise the track must last this long.
	probationMs = 3000
	// A vessel that has been followed for establishedMs coasts for coastMs when its reports stop.
	establishedMs, coastMs = 10_000, 10_000
)

// judge decides which vessels are alive, which have earned a place in the picture, and which of
// those this region shows.
func (s *step) judge() {
	var probabilities []float64
	for g := range s.vessels {
		v, members := &s.vessels[g], s.scene.Groups[g].Members
		if v.dead = len(members) == 0; v.dead {
			continue
		}
		newestMs, live, current := int64(math.MinInt64), false, false
		for _, i := range members {
			newestMs = max(newestMs, s.sources[i].TimeMs)
			live = live || !s.sources[i].ended
			current = current || s.scene.Sources[i].Current
		}
		v.coasting = !current
		v.dead = !live && (!v.Confirmed || newestMs-v.BornMs < establishedMs || s.TimeMs-newestMs > coastMs)
		if v.dead {
			continue
		}
		probabilities = probabilities[:0]
		v.anchor = associate.None
		sharpest, site := math.Inf(1), s.scene.Sources[members[0]].Site
		for _, i := range members {
			if s.scene.Sources[i].Site != site {
				v.Lone = false
			}
			if current && !s.scene.Sources[i].Current {
				continue
			}
			report := s.sources[i].Report
			probabilities = append(probabilities, report.Existence)
			if det := (*gaussian.Matrix)(&report.Cov).PositionDet(); det < sharpest {
				v.anchor, sharpest = i, det
			}
		}
		v.existence = fuse.Existence(probabilities)
		if v.Confirmed {
			v.Confirmed = v.existence >= withdrawExistence
		} else {
			trusted := v.existence >= sureExistence && s.sites[site].Clutter < cleanClutter
			v.Confirmed = v.existence >= confirmExistence && (!v.Lone || trusted || newestMs-v.BornMs >= probationMs)
		}
		// Both sides of a seam hear the same reports, so both know where the sharpest one lies.
		anchor := s.sources[v.anchor].Report
		v.Shown = v.Confirmed && s.Layout.Home(anchor.Lat, anchor.Lon) == s.Region
	}
}

// counts reports whether a source is still one of its vessel's. An ended label is dropped, unless
// the vessel has nothing newer.
func (s *step) counts(v *vessel, i int32) bool { return v.coasting || !s.sources[i].ended }
