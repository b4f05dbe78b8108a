package predict

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A site that is in doubt has its covariances widened, so that its tracks still join their vessels. But a gate that holds a
// crowd can only join neighbours, and each such merge looks like more evidence against the site, until a fleet has melted away.

// KeepRoom takes a site's widening off each source that would otherwise fit a crowd of that site's own other tracks.
// That is for association alone: fusion still widens it.
func KeepRoom(s *scene.Scene, sites local.Sites, vessels []*state.Vessel, now *state.Moment) {
	trusting := *now
	trusting.Knowledge.Sites, trusting.Floors = nil, make([]local.SlipFloor, len(sites))
	parallel.Each(len(sites), 2, func(number int) {
		if record := &now.Knowledge.Site(number, &now.Sites[number]).Record; !now.IsOverconfident(number) && !record.HasGhosts() {
			return
		}
		own := s.Sites[number].Sources
		index := indexOfCurrent(s, own)
		for k, i := range own {
			source, t := &s.Sources[i], &sites[number].Tracks[k]
			if !fitsACrowd(s, i, index) {
				continue
			}
			var v *state.Vessel
			if t.Vessel != scene.None {
				v = vessels[t.Vessel]
			}
			sent := EstimateOf(&trusting, t, number, source.Broadcast, v, now.TimeMs)
			source.Cov, source.Area = sent.Cov, math.Sqrt(sent.Cov.PositionDet())
			source.Info.SetInverse(&source.Cov)
		}
	})
}

func indexOfCurrent(s *scene.Scene, sources []int32) *nearby.Index {
	index := new(nearby.Index)
	for _, i := range sources {
		if s.Sources[i].Standing == scene.Current {
			index.Add(&s.Sources[i].Point, i)
		}
	}
	index.Sort()
	return index
}

// fitsACrowd reports whether more of some sources lie in one's gate than a relay can have copies of one vessel.
func fitsACrowd(s *scene.Scene, i int32, others *nearby.Index) bool {
	const mostCopies, gate = 10, 25 // the second is a squared distance
	source := &s.Sources[i]
	fitted, both := 0, source.Cov
	both.Scale(2)
	for j := range others.Within(&source.Point, source.Scale, math.Sqrt(gate*both[gaussian.EE]), math.Sqrt(gate*both[gaussian.NN])) {
		if distance, _ := both.Distance(source.From(&s.Sources[j].Point, source.Scale)); distance < gate && j != i {
			if fitted++; fitted > mostCopies {
				return true
			}
		}
	}
	return false
}
