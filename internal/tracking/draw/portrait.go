package draw

import (
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
)

// A ship that sleeps, lies still and has one source is drawn from the same report every second. Only its age changes.
// So a step draws it once in a while, and the pictures between carry that track on. See journal/sleep.md.

// A portrait is drawn anew this often.
const portraitForS = state.RestForS

// portray gives the step's memory the portraits that are due. If a site's have come out wider than they were carried on to, something
// has been learned against it, and so all of its are drawn anew.
func (s *Step) portray(elapsedS int64) {
	all := s.memory.ByID
	var due []int32
	for k := range all {
		if int64(all[k].KeepsS) > elapsedS {
			all[k].KeepsS -= uint8(elapsedS)
		} else {
			due = append(due, int32(k))
		}
	}
	due = s.withOneOfEachSite(due)
	former := make([]*state.Portrait, len(due))
	for k, at := range due {
		former[k] = all[at].Portrait
	}
	s.portrayAnew(due)
	outdated := map[int32]int{} // by site: how many of its portraits were, less a third of those that were not
	for k, at := range due {
		if was, now := former[k], all[at].Portrait; was != nil && now != nil && isNarrowerThan(was, now) {
			outdated[was.Site] += 3
		} else if was != nil {
			outdated[was.Site]--
		}
	}
	if maps.DeleteFunc(outdated, func(_ int32, count int) bool { return count <= 0 }); len(outdated) == 0 {
		return
	}
	due = due[:0]
	for k := range all {
		if p := all[k].Portrait; p != nil && p.TimeMs < s.now.TimeMs && outdated[p.Site] > 0 {
			due = append(due, int32(k))
		}
	}
	s.portrayAnew(due)
}

// withOneOfEachSite adds to some places among the ids, which are in order, that of each site's first local track with a portrait.
func (s *Step) withOneOfEachSite(places []int32) []int32 {
	m, ordered := s.memory, len(places)
	for number := range m.Sites {
		tracks := m.Sites[number].Tracks
		for k := 0; k < len(tracks) && s.now.Sites[number].Kind == coast.AIS && s.traits[number].Plain; k++ {
			if !tracks[k].Asleep || !sleepsStill(&m.Outlines[tracks[k].Vessel], m.TimeMs) {
				continue
			}
			if at, found := state.FindPlacing(m.ByID, m.Outlines[tracks[k].Vessel].ID); found && m.ByID[at].Portrait != nil {
				if _, listed := slices.BinarySearch(places[:ordered], int32(at)); !listed {
					places = append(places, int32(at))
				}
				break
			}
		}
	}
	return places
}

func sleepsStill(o *state.Outline, timeMs int64) bool {
	return o.SleepsAt(timeMs) && o.Speed2() < scan.StillBelowMps*scan.StillBelowMps
}

// portrayAnew replaces the portraits at some places among the ids.
func (s *Step) portrayAnew(places []int32) {
	m := s.memory
	var due []int32
	for _, at := range places {
		p := &m.ByID[at]
		o, forS := &m.Outlines[p.Place], portraitForS-(int64(p.ID)+m.TimeMs/scan.SecondMs)%portraitForS
		if p.Portrait, p.KeepsS = nil, uint8(forS); sleepsStill(o, m.TimeMs) {
			p.KeepsS, due = uint8(min(forS, (o.SleepsUntilMs-m.TimeMs+scan.SecondMs-1)/scan.SecondMs)), append(due, at)
		}
	}
	if len(due) == 0 {
		return
	}
	then := s.at(m.TimeMs)
	parallel.Ranges(len(due), drawnAtOnce, func(first, end int) {
		p := borrowFuser(then)
		defer p.putAway()
		p.sources = make([]api.Source, 0, p.listAll(m.ByID, due[first:end]))
		portraits := make([]state.Portrait, end-first)
		for k, l := range p.each() {
			if p.portray(&portraits[k], l) {
				m.ByID[due[first+k]].Portrait = &portraits[k]
			}
		}
	})
}

// isNarrowerThan reports whether a portrait, carried on, claims more than a later one.
func isNarrowerThan(p *state.Portrait, later *state.Portrait) bool {
	const slack = 1.02 // what is allowed for hulls may creep up by half a percent every few seconds
	var track api.Track
	carryTo(p, &track, later.TimeMs)
	own, theirs := (*gaussian.Matrix)(&track.Cov), (*gaussian.Matrix)(&later.Track.Cov)
	return theirs.SigmaM() > slack*own.SigmaM() || later.Track.BoundM > float64(slack*track.BoundM)+1 || later.Track.Flags&^track.Flags != 0
}

// portray draws a portrait, and reports whether the vessel's later tracks would be no more than that, carried on.
func (f *fuser) portray(to *state.Portrait, l *listing) bool {
	if len(l.members) != 1 || !f.traits[l.members[0].Site].Plain {
		return false
	}
	if f.paint(&to.Track, l); to.Track.ID == "" {
		return false
	}
	in := &f.inputs[0]
	to.TimeMs, to.Site = f.timeMs, in.Site
	noise := gaussian.Plane(in.Report.Livelier(local.Manoeuvres(in.Report, true)))
	to.Noise = gaussian.Acceleration(noise.Plus(marginForTails(f.now, l.vessel), noise))
	last := gaussian.Matrix(to.Track.Cov)
	last.Predict(portraitForS, to.Noise)
	to.BoundMps = integrity.Radius(0, 0, last.Speed())
	return in.Report.IsStill()
}

// carryTo sets a track to the portrait's at some later time.
func carryTo(p *state.Portrait, track *api.Track, timeMs int64) {
	if *track = p.Track; timeMs == p.TimeMs {
		return
	}
	seconds, point := float64(timeMs-p.TimeMs)/1000, gaussian.Point{Lat: track.Lat, Lon: track.Lon, Ve: track.Ve, Vn: track.Vn}
	point.Advance(seconds, geo.ScaleAt(point.Lat))
	track.Lat, track.Lon = max(-90, min(90, point.Lat)), geo.WrapLon(point.Lon)
	(*gaussian.Matrix)(&track.Cov).Predict(seconds, p.Noise)
	shorten(&track.State)
	track.BoundM = math.Ceil(track.BoundM + float64(p.BoundMps*seconds))
}

// carryPortraits sets the tracks that have one, and returns the places of the others.
func (s *Step) carryPortraits(tracks []api.Track) []int32 {
	const ahead = 8
	others := make([][]int32, (len(tracks)+state.Grain-1)/state.Grain)
	parallel.Ranges(len(tracks), state.Grain, func(first, end int) {
		for k := first; k < end; k++ {
			prefetch.Value(s.shown[min(k+ahead, end-1)].Portrait)
			if p := s.shown[k].Portrait; p != nil && !s.shown[k].Joined && s.traits[p.Site].Plain {
				carryTo(p, &tracks[k], s.now.TimeMs)
			} else {
				others[first/state.Grain] = append(others[first/state.Grain], int32(k))
			}
		}
	})
	return slices.Concat(others...)
}
