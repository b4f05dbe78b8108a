package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Trace is a name, and what its vessel can be recognised by later, or in another region.
type Trace struct {
	Name
	Labels []SiteLabel // the sharpest first
	// Point is where it was at a time, with a true longitude.
	SeenMs int64
	gaussian.Point
}

// SiteLabel is one site's track.
type SiteLabel struct {
	Site int
	Key  Key
}

// While scans are being lost, a vessel may have any few of its labels. So a trace that must outlast an outage lists them all, within reason.
const allLabels = 24

func (s *step) traceOf(g int32, mostLabels int) Trace {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	members := slices.DeleteFunc(slices.Clone(group.Members), func(i int32) bool { return s.sources[i].Stray || !s.counts(v, i) })
	slices.SortStableFunc(members, func(i, j int32) int {
		return cmp.Compare(s.sources[i].Cov.PositionDet(), s.sources[j].Cov.PositionDet())
	})
	trace := Trace{Name: v.Name, SeenMs: s.TimeMs, Point: s.written(group.Point)}
	for _, i := range members[:min(len(members), mostLabels)] {
		trace.Labels = append(trace.Labels, s.siteLabel(i))
	}
	return trace
}

// written gives one of the step's points a true longitude, and rounds it to a decimetre to keep records short.
func (s *step) written(p gaussian.Point) gaussian.Point {
	rounded := func(x, perUnit float64) float64 { return math.Round(x*perUnit)/perUnit + 0 }
	return gaussian.Point{Lat: rounded(p.Lat, 1e6), Lon: rounded(geo.WrapLon(p.Lon+s.meridian), 1e6), Ve: rounded(p.Ve, 100), Vn: rounded(p.Vn, 100)}
}

func (s *step) siteLabel(i int32) SiteLabel {
	return SiteLabel{s.sites[s.sources[i].Site].Site, s.sources[i].key}
}

// sourceOf returns a label's source, or nil.
func (s *step) sourceOf(label SiteLabel) *source {
	if place, at, found := findLabel(s.sites, label); found {
		return s.sources[int(s.scene.Sites[place].First)+at]
	}
	return nil
}

// recognise returns the vessel that holds most of those of a trace's labels that are known here, or nil.
func (s *step) recognise(trace *Trace) *vessel {
	groups := make([]int32, 0, allLabels)
	for _, label := range trace.Labels {
		if source := s.sourceOf(label); source != nil {
			groups = append(groups, source.Group)
		}
	}
	slices.Sort(groups)
	for k := 0; k+len(groups)/2 < len(groups); k++ {
		if g := groups[k]; g == groups[k+len(groups)/2] && s.couldHaveReached(g, trace) {
			return &s.vessels[g]
		}
	}
	return nil
}

// couldHaveReached is strict, since a label may have gone to another vessel by now, as all do when their site restarts.
func (s *step) couldHaveReached(g int32, trace *Trace) bool {
	const reachM, driftSpeed = 50, 0.5
	group, seconds := &s.scene.Groups[g], float64(s.TimeMs-trace.SeenMs)/1000
	heading := trace.Point
	heading.Lon = geo.WrapLon(heading.Lon - s.meridian)
	heading.Advance(seconds, geo.ScaleAt(heading.Lat))
	offCourseM := float64((driftSpeed + float64(math.Sqrt(heading.Speed2())/2)) * (seconds + coastMs/1000))
	d := group.From(&heading, group.Scale)
	return !leapt(&heading, &group.Point) && math.Sqrt(d.LengthM2()) < reachM+offCourseM+float64(3*group.Cov.SigmaM())
}

// bearerOf returns the vessel that has an id, or nil.
func (s *step) bearerOf(id ID) *vessel {
	if s.bearers == nil {
		s.bearers = make(map[ID]*vessel, len(s.vessels))
		for g := range s.vessels {
			if v := &s.vessels[g]; v.named {
				s.bearers[v.ID] = v
			}
		}
	}
	return s.bearers[id]
}

// rename gives a vessel a name. Any other that had it gets the vessel's own in exchange.
func (s *step) rename(v *vessel, name Name) {
	give := func(v *vessel, name Name) {
		if v.Shown {
			v.addFormer(v.ID, s.TimeMs)
		}
		v.Name, s.bearers[name.ID] = name, v
	}
	bearer := s.bearerOf(name.ID)
	if delete(s.bearers, v.ID); bearer != nil {
		give(bearer, v.Name)
	}
	give(v, name)
}
