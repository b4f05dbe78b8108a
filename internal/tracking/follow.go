package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A site that takes a loop's tracks for its echoes lags with the loop. Its own past does not show that: its filter has smoothed the slip away,
// and its noise can be just what it states. But it cannot both agree with a track that lags and be right. A sensor of the vessel itself
// stands off from the loop by the lag, and on the side to which the loop slips, since the loop is slowly following its own echoes there.
// So a site takes on the lag of any track of its vessel, until its tracks have shown either of those things.

// independence pools how a site's tracks lie beside those that lag.
type independence struct {
	count float64
	apart float64 // sums the squared distances, where 1 is what the two claims allow
	ahead float64 // sums the cosines between the way to its track and the other's slip
}

// doubt returns how far, from 0 to 1, the site may only be following.
func (i *independence) doubt() float64 {
	const few = 5
	const near, far, level, leading = 2, 3, 0.15, 0.3
	count := i.count + few
	return min(ramp(i.apart/count, far, near), ramp(i.ahead/count, leading, level))
}

func (i *independence) add(own, lagging *scene.Source, claimed gaussian.Plane, slipM [2]float32) {
	const mostApart, pooled = 8, 600
	d := own.From(&lagging.Point, own.Scale)
	apart, size := own.Cov.Position().Plus(1, claimed).Distance(d.E, d.N)/2, math.Sqrt(d.LengthM2()*length2(slipM))
	if !(apart >= 0 && size > 0 && size < math.Inf(1)) {
		return
	}
	const keep = 1 - 1.0/pooled
	i.count, i.apart = float64(keep*i.count)+1, float64(keep*i.apart)+min(apart, mostApart)
	i.ahead = float64(keep*i.ahead) + (float64(d.E*float64(slipM[0]))+float64(d.N*float64(slipM[1])))/size
}

// laggingOf returns how surely, from 0 to 1, a site's own past or other feeds have shown that its tracks lag.
func (m *moment) laggingOf(number int, s *site) float64 {
	// These are shares of an honest filter's corrections. An honest relay that slips has more than the first two, and any has more than the rest.
	const smooth, smoother, deaf, deafer = 0.55, 0.45, 0.3, 0.2
	const youngScans = 5 // in which corrections have had no time to add up
	u := &s.sluggishness
	corrections := u.corrections / max(1, u.tracks)
	shown := max(u.slipping()*ramp(corrections, smooth, smoother), s.surprise.filtering()*ramp(corrections, deaf, deafer))
	return max(shown*ramp(float64(u.scans), youngScans, 2*youngScans), m.distrustOf(number, s)*ramp(corrections, lively, smooth))
}

// compareWithLagging holds a site's tracks against the sharpest track of each of their vessels whose site lags.
func (i *independence) compareWithLagging(number int, lagging []float64, s *scene.Scene, sites siteList) {
	sources := s.Sites[number].Sources
	for k := 0; k < len(sources); k += len(sources)/enoughToPool + 1 {
		own := &s.Sources[sources[k]]
		if own.Standing != scene.Current {
			continue
		}
		var other *scene.Source
		for _, at := range s.Groups[own.Group].Members {
			source := &s.Sources[at]
			if lagging[source.Site] > 0 && source.Site != own.Site && source.Standing == scene.Current &&
				(other == nil || sites.strandOf(source).report.claimedM2() < sites.strandOf(other).report.claimedM2()) {
				other = source
			}
		}
		if other != nil {
			t := sites.strandOf(other)
			i.add(own, other, (*gaussian.Matrix)(&t.report.Cov).Position(), t.slip.sumM)
		}
	}
}

// doubtOfFollowing returns how far, from 0 to 1, an input may be made from another site's track.
func (p *painter) doubtOfFollowing(in *input) float64 {
	if in.isBareFix() {
		return 0
	}
	return p.now.known.site(int(in.site), &p.now.Sites[in.site]).independence.doubt()
}

// widenFollowers gives each input that may follow another the lag that it lacks.
func (p *painter) widenFollowers() {
	var lagM2 float64
	for k := range p.inputs {
		if in := &p.inputs[k]; in.lagM2 > lagM2 {
			lagM2 = max(lagM2, in.lagM2*p.now.laggingOf(int(in.site), &p.memory.sites[in.site]))
		}
	}
	for k := 0; k < len(p.inputs) && lagM2 > 0; k++ {
		in := &p.inputs[k]
		if lacksM2 := float64(p.doubtOfFollowing(in) * (lagM2 - in.lagM2 - float64(2*in.report.claimedM2()))); lacksM2 > 0 && in.fused != none {
			var cov gaussian.Matrix
			cov.SetInverse(&in.info)
			addLag(&cov, lacksM2)
			in.info.SetInverse(&cov)
		}
	}
}
