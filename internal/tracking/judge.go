package tracking

import (
	"math"

	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
)

const (
	// A track is confirmed at this probability. One that several feeds have seen is withdrawn only below the second.
	confirmExistence, withdrawExistence = 0.5, 0.2
	// One feed's word is taken at once if it is this sure and its site has seldom been wrong.
	sureExistence, cleanClutter = 0.9, 0.3
	// Otherwise its track must last this long; or the second, if it stands still, as breaking water
	// does, and most of the site's new tracks come to nothing.
	probationMs, stillProbationMs, heavyClutter = 4000, 15_000, 0.5
	// A label that wanders off from a vessel which other feeds still hold is most likely a tracker's
	// mistake, or a site going wrong. This gives the audit time to find out.
	wandererMs = 20_000
	// A vessel coasts for coastMs when its reports stop, if it has been followed for long enough.
	coastMs, establishedMs, loneEstablishedMs = 10_000, 5000, 20_000
)

// judge decides which vessels are alive, which have earned a place in the picture, and which of
// those this region shows.
func (s *step) judge() {
	parallel.Ranges(len(s.vessels), 512, func(first, end int) {
		var probabilities []float64
		for g := first; g < end; g++ {
			v, members := &s.vessels[g], s.scene.Groups[g].Members
			if s.judgeLife(v, members); !v.dead {
				probabilities = s.listen(v, members, probabilities[:0])
				v.existence = fuse.Existence(probabilities)
				s.confirm(v)
				v.Shown = v.Shown && !s.scene.Groups[g].Eclipsed
			}
		}
	})
}

func (s *step) judgeLife(v *vessel, members []int32) {
	live := false
	v.coasting = true
	for _, i := range members {
		v.newestMs = max(v.newestMs, s.sources[i].timeMs)
		live = live || !s.sources[i].ended
		v.coasting = v.coasting && !s.sources[i].Current
	}
	v.dead = !live && (len(members) == 0 || !v.Confirmed || !v.established() || s.TimeMs-v.newestMs > coastMs)
	v.Lone = v.Lone && !s.scene.Corroborated(members)
}

func (v *vessel) established() bool {
	if v.Lone {
		return v.newestMs-v.BornMs >= loneEstablishedMs
	}
	return v.newestMs-v.BornMs >= establishedMs
}

// listen appends the probabilities that the vessel's sources give it, and finds its anchor and
// the worst of their sites' records for clutter.
func (s *step) listen(v *vessel, members []int32, probabilities []float64) []float64 {
	sharpest := math.Inf(1)
	for _, i := range members {
		if v.Lone && v.newestMs-s.sources[i].timeMs > scanSlackMs {
			continue // a slow copy of a track says nothing against the original's having faded since
		}
		if v.coasting || v.Lone || s.sources[i].Current {
			v.clutter = max(v.clutter, s.sites[s.sources[i].Site].Clutter)
			probabilities = append(probabilities, s.sources[i].existence)
			rank := s.sources[i].rawDet
			if v.coasting || v.Lone { // two regions may have kept different old labels, but both have the last
				rank = float64(v.newestMs - s.sources[i].timeMs)
			}
			if rank < sharpest {
				v.anchor, sharpest = i, rank
			}
		}
	}
	return probabilities
}

func (s *step) confirm(v *vessel) {
	trusted := v.existence >= sureExistence && v.clutter < cleanClutter
	switch {
	case v.Confirmed && !v.Lone && !v.coasting:
		v.Confirmed = v.existence >= withdrawExistence
	case v.existence < confirmExistence:
		v.Confirmed = false
	case !v.Lone:
		v.Confirmed = v.Confirmed || !v.coasting
	case v.clutter >= cleanClutter && v.existence < sureExistence && !v.established():
		v.Confirmed = false
	case v.Wanderer && !v.Confirmed:
		v.Confirmed = v.newestMs-v.BornMs >= wandererMs
	default:
		v.Confirmed = trusted || (v.Confirmed || v.newestMs-v.BornMs >= s.probationMs(v)) && (!v.coasting || v.established())
	}
	v.Shown = v.Confirmed
}

func (s *step) probationMs(v *vessel) int64 {
	const sigmas = 3
	source := s.sources[v.anchor]
	moves := source.Speed2() > sigmas*sigmas*(source.Cov[gaussian.UU]+source.Cov[gaussian.VV])/2
	if moves || source.MMSI != 0 || v.clutter < heavyClutter {
		return probationMs
	}
	return stillProbationMs
}

// counts reports whether a source is still one of its vessel's. An ended label is dropped, unless
// the vessel has nothing newer.
func (s *step) counts(v *vessel, i int32) bool {
	return v.coasting || !s.sources[i].ended
}
