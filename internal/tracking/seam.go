package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// youngMs is how long a new vessel may have to wait for its first course.
const youngMs = 2*handoverEveryMs + handoverDelayMs + courseDelayMs

// owner returns the region that shows a vessel. Until its first course, that is where its first report lay:
// unlike its newest, both sides of a seam have had time to hear that. Where neither will do, its sharpest report decides.
func (s *step) owner(v *vessel) int {
	agreed, place := none, &s.scene.Groups[s.sources[v.anchor].Group].Point
	if v.agreed != nil && s.isKnownAround(v.agreed, place) {
		agreed = v.agreed.Course.homeAt(s.Layout, s.TimeMs)
	} else if s.TimeMs-v.BornMs < youngMs {
		agreed = v.FirstHome
	}
	if agreed != none && s.mayShow(agreed, place) && !s.hasLost(agreed, v) {
		return agreed
	}
	home := s.Layout.Home(s.placeOf(v))
	if s.hasLost(home, v) && s.mayShow(s.Region, place) {
		return s.Region
	}
	return home
}

// isKnownAround reports whether all the regions that may show one of the step's points were told of a course. They were if
// they heard its vessel. But a site may since have given one of that vessel's labels to another, at another seam.
func (s *step) isKnownAround(t *HandedTrack, p *gaussian.Point) bool {
	homes := homesAround(s.Layout, p.Lat, p.Lon+s.meridian, coast.StrayM)
	return !slices.ContainsFunc(homes[:], func(home int) bool { return !s.Layout.Regions[home].Hears(t.Lat, t.Lon) })
}

// mayShow reports whether one of the step's points is near enough to a region for that to show it.
func (s *step) mayShow(region int, p *gaussian.Point) bool {
	homes := homesAround(s.Layout, p.Lat, p.Lon+s.meridian, coast.StrayM)
	return slices.Contains(homes[:], region)
}

// homesAround returns the regions at the corners of a square about a point.
func homesAround(layout *coast.Layout, lat, lon, reachM float64) [4]int {
	scale := geo.ScaleAt(lat)
	south, north := lat-reachM/scale.NorthM, lat+reachM/scale.NorthM
	west, east := geo.WrapLon(lon-reachM/scale.EastM), geo.WrapLon(lon+reachM/scale.EastM)
	return [4]int{layout.Home(south, west), layout.Home(south, east), layout.Home(north, west), layout.Home(north, east)}
}

// Withheld is a confirmed vessel that is left to another region to show.
type Withheld struct {
	Anchor api.Source
	Owner  int
}

// ListWithheld goes through a second again, since only trials ask what it withholds.
func ListWithheld(memory *Memory, second Second, final bool) (vessels []Withheld) {
	s := begin(memory, second, final)
	defer s.end()
	var p painter
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.dead && v.Confirmed && !v.Shown && s.owner(v) != s.Region {
			vessels = append(vessels, Withheld{Owner: s.owner(v)})
			p.describe(s, s.sources[v.anchor], &vessels[len(vessels)-1].Anchor)
		}
	}
	return vessels
}

// placeOf is where a vessel's anchor says that it is now, with none of this region's corrections. If a
// fault has left two regions with different reports, they still put it in much the same place.
func (s *step) placeOf(v *vessel) (lat, lon float64) {
	anchor := s.sources[v.anchor]
	report := s.labelOf(anchor).Report
	p := gaussian.Point{Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}
	p.Advance(float64(s.TimeMs-anchor.timeMs)/1000, anchor.Scale)
	// No region hears beyond its margin, so a report is not carried anywhere near that far.
	if d := p.From(&gaussian.Point{Lat: report.Lat, Lon: report.Lon}, anchor.Scale); d.LengthM2() > coast.MarginM*coast.MarginM/4 {
		return report.Lat, report.Lon
	}
	return p.Lat, geo.WrapLon(p.Lon)
}
