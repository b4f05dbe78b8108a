package tracking

import (
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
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
	noise  gaussian.Acceleration // by which its covariance grows
	// boundMps is the most that its bound grows in a second.
	boundMps float64
	track    api.Track
}

// A portrait is drawn anew this often.
const portraitForS = restForS

// portray gives the step's memory the portraits that are due. If a site's have come out wider than they were carried on to, something
// has been learned against it, and so all of its are drawn anew.
func (s *Step) portray(elapsedS int64) {
	all := s.memory.byID
	var due []int32
	for k := range all {
		if int64(all[k].keepsS) > elapsedS {
			all[k].keepsS -= uint8(elapsedS)
		} else {
			due = append(due, int32(k))
		}
	}
	due = s.withOneOfEachSite(due)
	former := make([]*portrait, len(due))
	for k, at := range due {
		former[k] = all[at].portrait
	}
	s.portrayAnew(due)
	outdated := map[int32]int{} // by site: how many of its portraits were, less a third of those that were not
	for k, at := range due {
		if was, now := former[k], all[at].portrait; was != nil && now != nil && was.isNarrowerThan(now) {
			outdated[was.site] += 3
		} else if was != nil {
			outdated[was.site]--
		}
	}
	if maps.DeleteFunc(outdated, func(_ int32, count int) bool { return count <= 0 }); len(outdated) == 0 {
		return
	}
	due = due[:0]
	for k := range all {
		if p := all[k].portrait; p != nil && p.timeMs < s.now.TimeMs && outdated[p.site] > 0 {
			due = append(due, int32(k))
		}
	}
	s.portrayAnew(due)
}

// withOneOfEachSite adds to some places among the ids, which are in order, that of each site's first strand with a portrait.
func (s *Step) withOneOfEachSite(places []int32) []int32 {
	m, ordered := s.memory, len(places)
	for number := range m.sites {
		strands := m.sites[number].strands
		for k := 0; k < len(strands) && s.now.Sites[number].Kind == coast.AIS && s.traits[number].plain; k++ {
			if !strands[k].asleep || !m.outlines[strands[k].vessel].sleepsStill(m.timeMs) {
				continue
			}
			if at, found := findPlacing(m.byID, m.outlines[strands[k].vessel].id); found && m.byID[at].portrait != nil {
				if _, listed := slices.BinarySearch(places[:ordered], int32(at)); !listed {
					places = append(places, int32(at))
				}
				break
			}
		}
	}
	return places
}

func (o *outline) sleepsStill(timeMs int64) bool {
	return o.sleepsAt(timeMs) && o.Speed2() < stillBelowMps*stillBelowMps
}

// portrayAnew replaces the portraits at some places among the ids.
func (s *Step) portrayAnew(places []int32) {
	m := s.memory
	var due []int32
	for _, at := range places {
		p := &m.byID[at]
		o, forS := &m.outlines[p.place], portraitForS-(int64(p.id)+m.timeMs/secondMs)%portraitForS
		if p.portrait, p.keepsS = nil, uint8(forS); o.sleepsStill(m.timeMs) {
			p.keepsS, due = uint8(min(forS, (o.sleepsUntilMs-m.timeMs+secondMs-1)/secondMs)), append(due, at)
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

// isNarrowerThan reports whether a portrait, carried on, claims more than a later one.
func (p *portrait) isNarrowerThan(later *portrait) bool {
	const slack = 1.02 // what is allowed for hulls may creep up by half a percent every few seconds
	var track api.Track
	p.carryTo(&track, later.timeMs)
	own, theirs := (*gaussian.Matrix)(&track.Cov), (*gaussian.Matrix)(&later.track.Cov)
	return theirs.SigmaM() > slack*own.SigmaM() || later.track.BoundM > float64(slack*track.BoundM)+1 || later.track.Flags&^track.Flags != 0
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
	to.timeMs, to.site = p.timeMs, in.site
	noise := gaussian.Plane(in.report.livelier(manoeuvres(in.report, true)))
	to.noise = gaussian.Acceleration(noise.Plus(p.now.marginForTails(l.vessel), noise))
	last := gaussian.Matrix(to.track.Cov)
	last.Predict(portraitForS, to.noise)
	to.boundMps = integrity.Radius(0, 0, last.Speed())
	return in.report.isStill()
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
			if p := s.shown[k].portrait; p != nil && !s.shown[k].joined && s.traits[p.site].plain {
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
