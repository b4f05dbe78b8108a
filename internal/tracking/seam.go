package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Two regions that hear a vessel may group its reports differently, or have different ones by the time
// of a cut. Left to place it themselves, they would now and then both find it on their own side. So the
// region that shows a vessel near a seam lays down its course well ahead, and both go by that.

// Course decides which region shows an id: the one in which the course lies at the picture's time.
type Course struct {
	ID ID
	// Point is where the course lies when it takes effect, with a true longitude.
	gaussian.Point
}

const (
	// Courses take effect this long after the rest of their handover, so that they are logged in time
	// for revision 0 too. They outlast the next two handovers, in case those are lost.
	courseDelayMs, courseLastsMs = 5000, 3 * handoverEveryMs
	// A course is laid down if it comes this near to a seam.
	nearSeamM = 400
	// A vessel that leaves its course is shown no further than this outside a region, where a console may not look for it.
	strayM = 100
)

// course returns a shown vessel's course, and whether it needs one.
func (s *step) course(g int) (c Course, nearSeam bool) {
	group := &s.scene.Groups[g]
	p := group.Point
	p.Advance((handoverDelayMs+courseDelayMs)/1000, group.Scale)
	// Six decimals are a decimetre. They keep the record short.
	c = Course{s.vessels[g].ID, gaussian.Point{
		Lat: rounded(p.Lat, 1e6), Lon: rounded(geo.WrapLon(p.Lon+s.meridian), 1e6), Ve: rounded(p.Ve, 100), Vn: rounded(p.Vn, 100),
	}}
	reachM := nearSeamM + float64(math.Sqrt(p.Speed2())*courseLastsMs/1000)
	homes := s.homesAround(c.Lat, c.Lon, reachM)
	return c, slices.Min(homes[:]) != slices.Max(homes[:])
}

// homesAround returns the regions at the corners of a square about a point.
func (s *step) homesAround(lat, lon, reachM float64) [4]int {
	scale := geo.ScaleAt(lat)
	south, north := lat-reachM/scale.NorthM, lat+reachM/scale.NorthM
	west, east := geo.WrapLon(lon-reachM/scale.EastM), geo.WrapLon(lon+reachM/scale.EastM)
	return [4]int{s.Layout.Home(south, west), s.Layout.Home(south, east), s.Layout.Home(north, west), s.Layout.Home(north, east)}
}

func rounded(x, perUnit float64) float64 { return math.Round(x*perUnit)/perUnit + 0 }

// charted returns the handovers whose courses hold now or will, this region's own too, newest first.
func (s *step) charted(own ...*Handover) []*Handover {
	charts := slices.DeleteFunc(slices.Concat(s.before.Charts, s.Handovers, own), func(h *Handover) bool {
		return len(h.Courses) == 0 || s.TimeMs-h.TimeMs >= courseDelayMs+courseLastsMs
	})
	slices.SortFunc(charts, func(a, b *Handover) int { return cmp.Or(cmp.Compare(b.TimeMs, a.TimeMs), a.From-b.From) })
	for i, h := range charts {
		charts[i] = &Handover{From: h.From, TimeMs: h.TimeMs, Courses: h.Courses}
	}
	return charts
}

// followCourses finds the region in which each id's newest course lies now.
func (s *step) followCourses() {
	s.owners = map[ID]int{}
	for _, h := range slices.Backward(s.charted()) {
		sinceMs := s.TimeMs - h.TimeMs - courseDelayMs
		if sinceMs < 0 {
			break
		}
		for _, c := range h.Courses {
			c.Advance(float64(sinceMs)/1000, geo.ScaleAt(c.Lat))
			s.owners[c.ID] = s.Layout.Home(c.Lat, geo.WrapLon(c.Lon))
		}
	}
}

// owner returns the region that shows a vessel. One without a course, such as a new one, goes by its
// sharpest report: both sides of a seam hear that, whatever else they make of it.
func (s *step) owner(v *vessel) int {
	if owner, found := s.owners[v.ID]; found {
		group := &s.scene.Groups[s.sources[v.anchor].Group]
		if homes := s.homesAround(group.Lat, group.Lon+s.meridian, strayM); slices.Contains(homes[:], owner) {
			return owner
		}
	}
	return s.Layout.Home(s.placeOf(v))
}

// placeOf is where a vessel's anchor says that it is now, with none of this region's corrections. If a
// fault has left two regions with different reports, they still put it in much the same place.
func (s *step) placeOf(v *vessel) (lat, lon float64) {
	anchor := s.sources[v.anchor]
	report := anchor.label.Report
	p := gaussian.Point{Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}
	p.Advance(float64(s.TimeMs-anchor.label.TimeMs)/1000, anchor.Scale)
	// No region hears beyond its margin, so a report is not carried anywhere near that far.
	if d := p.From(&gaussian.Point{Lat: report.Lat, Lon: report.Lon}, anchor.Scale); d.LengthM2() > coast.MarginM*coast.MarginM/4 {
		return report.Lat, report.Lon
	}
	return p.Lat, geo.WrapLon(p.Lon)
}
