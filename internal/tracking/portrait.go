package tracking

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
)

// A ship that sleeps, lies still and has one source is drawn from the same report every second. Only its age changes.
// So a step draws it once in a while, and the pictures between carry that track on. See journal/sleep.md.

// portrait is such a track. It never changes, and its memory stores it, since it rests on what was then known of the sites.
type portrait struct {
	timeMs int64
	site   int32
	hulls  [2]float32            // see hullsOf
	noise  gaussian.Acceleration // by which its covariance grows
	// boundMps is the most that its bound grows in a second.
	boundMps float64
	track    api.Track
}

// A portrait is drawn anew this often.
const portraitForS = restForS

// portray gives the step's memory the portraits that are due.
func (s *Step) portray(elapsedS int64) {
	m := s.memory
	var due []int32
	for k := range m.byID {
		p := &m.byID[k]
		if int64(p.keepsS) > elapsedS {
			p.keepsS -= uint8(elapsedS)
			continue
		}
		o, forS := &m.outlines[p.place], portraitForS-(int64(p.id)+m.timeMs/secondMs)%portraitForS
		if p.portrait, p.keepsS = nil, uint8(forS); o.sleepsAt(m.timeMs) && o.Speed2() < stillBelowMps*stillBelowMps {
			p.keepsS, due = uint8(min(forS, (o.sleepsUntilMs-m.timeMs+secondMs-1)/secondMs)), append(due, int32(k))
		}
	}
	if len(due) == 0 {
		return
	}
	then := s.at(m.timeMs)
	parallel.Ranges(len(due), drawnAtOnce, func(first, end int) {
		p := borrowPainter(then)
		defer p.putAway()
		p.sources = make([]api.Source, 0, p.listAll(m.byID, due[first:end]))
		portraits := make([]portrait, end-first)
		for k, l := range p.each() {
			if p.portray(&portraits[k], l) {
				m.byID[due[first+k]].portrait = &portraits[k]
			}
		}
	})
}

// portray draws a portrait, and reports whether the vessel's later tracks would be no more than that, carried on.
func (p *painter) portray(to *portrait, l *listing) bool {
	if len(l.members) != 1 || !p.traits[l.members[0].site].plain {
		return false
	}
	if p.paint(&to.track, l); to.track.ID == "" {
		return false
	}
	in := &p.inputs[0]
	to.timeMs, to.site, to.hulls = p.timeMs, in.site, hullsOf(p.now.hulls)
	noise := gaussian.Plane(in.report.livelier(manoeuvres(in.report, true)))
	to.noise = gaussian.Acceleration(noise.Plus(p.now.marginForTails(l.vessel), noise))
	last := gaussian.Matrix(to.track.Cov)
	last.Predict(portraitForS, to.noise)
	to.boundMps = integrity.Radius(0, 0, last.Speed())
	return in.report.isStill()
}

// hullsOf returns the allowances for hulls that widen a lone broadcast.
func hullsOf(a allowances) [2]float32 { return [2]float32{float32(a.share), float32(a.assumed)} }

// holds reports whether nothing has since been learned that would widen a portrait.
func (p *portrait) holds(s *Step) bool {
	const slack = 0.02
	now := hullsOf(s.now.hulls)
	return s.traits[p.site].plain && now[0] <= p.hulls[0]+slack && now[1] <= p.hulls[1]+slack
}

// carryTo sets a track to the portrait's at some later time.
func (p *portrait) carryTo(track *api.Track, timeMs int64) {
	if *track = p.track; timeMs == p.timeMs {
		return
	}
	seconds, point := float64(timeMs-p.timeMs)/1000, gaussian.Point{Lat: track.Lat, Lon: track.Lon, Ve: track.Ve, Vn: track.Vn}
	point.Advance(seconds, geo.ScaleAt(point.Lat))
	track.Lat, track.Lon = max(-90, min(90, point.Lat)), geo.WrapLon(point.Lon)
	(*gaussian.Matrix)(&track.Cov).Predict(seconds, p.noise)
	shorten(&track.State)
	track.BoundM = math.Ceil(track.BoundM + float64(p.boundMps*seconds))
}

// carryPortraits sets the tracks that have one, and returns the places of the others.
func (s *Step) carryPortraits(tracks []api.Track) []int32 {
	const ahead = 8
	others := make([][]int32, (len(tracks)+grain-1)/grain)
	parallel.Ranges(len(tracks), grain, func(first, end int) {
		for k := first; k < end; k++ {
			prefetch.Value(s.shown[min(k+ahead, end-1)].portrait)
			if p := s.shown[k].portrait; p != nil && !s.shown[k].joined && p.holds(s) {
				p.carryTo(&tracks[k], s.now.TimeMs)
			} else {
				others[first/grain] = append(others[first/grain], int32(k))
			}
		}
	})
	return slices.Concat(others...)
}

// codePortraits follows the rest of a memory, since it goes by the order of ids.
func (m *Memory) codePortraits(c *codec) {
	for k := range m.byID {
		p := &m.byID[k]
		present := p.portrait != nil
		integers(c, &p.keepsS)
		if c.flags(&present); !present {
			continue
		}
		if c.reading {
			p.portrait = new(portrait)
		}
		p.portrait.code(c, m.timeMs)
		c.damaged = c.damaged || uint(p.portrait.site) >= uint(len(m.sites))
		c.flushIfFull()
	}
}

// code leaves out the lists of ids, since no vessel that has any sleeps.
func (p *portrait) code(c *codec, nowMs int64) {
	t := &p.track
	c.times(nowMs, &p.timeMs, &t.SeenMs)
	integers(c, &p.site)
	c.smallFloats(&p.hulls[0], &p.hulls[1])
	c.floats(&p.noise.EE, &p.noise.EN, &p.noise.NN, &p.boundMps)
	c.text(&t.ID)
	c.floats(&t.Lat, &t.Lon, &t.Ve, &t.Vn, &t.Existence, &t.HeadingDeg.Value, &t.Extent[0], &t.Extent[1], &t.Extent[2], &t.BoundM)
	for k := range t.Cov {
		c.floats(&t.Cov[k])
	}
	integers(c, &t.MMSI)
	integers(c, &t.Status.Value)
	integers(c, &t.Flags)
	integers(c, &t.Witnesses)
	c.flags(&t.HeadingDeg.Given, &t.Status.Given)
	c.particulars(&t.Particulars)
	list(c, &t.Sources, func(s *api.Source) {
		c.text(&s.Site)
		c.text(&s.Label)
		c.times(nowMs, &s.TimeMs)
		c.floats(&s.Weight, &s.Inflation, &s.ShiftM[0], &s.ShiftM[1])
	})
}
