package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Two regions that hear a vessel may group its reports differently, or have different ones by the time
// of a cut. Left to place it themselves, they would now and then both find it on their own side. So the
// region that shows a vessel near a seam lays down its course well ahead, and both go by that.

// Course decides which region shows an id: the one in which the course lies at the picture's time.
type Course struct {
	ID     ID
	FromMs int64 // when it takes effect
	// Point is where the course lies at a time, with a true longitude.
	AtMs int64
	gaussian.Point
}

func (c *Course) placeAt(timeMs int64) gaussian.Point {
	p := c.Point
	p.Advance(float64(timeMs-c.AtMs)/1000, geo.ScaleAt(p.Lat))
	p.Lon = geo.WrapLon(p.Lon)
	return p
}

const (
	// Courses take effect this long after the rest of their handover, so that they are logged in time
	// for revision 0 too. One that is not renewed still holds through an outage and its aftermath.
	courseDelayMs, courseLastsMs = 5000, silenceMs
	// A course is laid down if it comes this near to a seam, or could within so many seconds.
	nearSeamM, nearSeamS = 400, 30
	// A vessel gets a new course only when the last would show it this far outside a region. By then its own place decides.
	offCourseM = coast.StrayM + 50
)

// layCourse sets a shown vessel's course, if it needs one. The first is repeated for as long as it
// will do: an outage can leave one region with a handover more than the other, which must then change nothing.
func (s *step) layCourse(g int) (nearSeam bool) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	fromMs, ahead := s.TimeMs+handoverDelayMs+courseDelayMs, group.Point
	ahead.Advance((handoverDelayMs+courseDelayMs)/1000, group.Scale)
	ahead.Lon = geo.WrapLon(ahead.Lon + s.meridian)
	homes := s.homesAround(ahead.Lat, ahead.Lon, nearSeamM+float64(math.Sqrt(ahead.Speed2())*nearSeamS))
	if slices.Min(homes[:]) == slices.Max(homes[:]) {
		return false
	}
	c := s.lastCourse(v)
	place := c.placeAt(fromMs)
	if near := s.homesAround(ahead.Lat, ahead.Lon, offCourseM); c.ID != v.ID || !slices.Contains(near[:], s.Layout.Home(place.Lat, place.Lon)) {
		// Six decimals are a decimetre. They keep the record short.
		c = Course{ID: v.ID, AtMs: fromMs, Point: gaussian.Point{
			Lat: rounded(ahead.Lat, 1e6), Lon: rounded(ahead.Lon, 1e6), Ve: rounded(ahead.Ve, 100), Vn: rounded(ahead.Vn, 100),
		}}
	}
	c.FromMs = fromMs
	v.Course = c
	return true
}

// lastCourse returns the newer of what this region last laid down for a vessel, and what is agreed.
func (s *step) lastCourse(v *vessel) Course {
	at, agreed := slices.BinarySearchFunc(s.courses, v.ID, func(c Course, id ID) int { return cmp.Compare(c.ID, id) })
	if agreed && (v.Course.ID != v.ID || s.courses[at].FromMs > v.Course.FromMs) {
		return s.courses[at]
	}
	return v.Course
}

// Receipt returns what a handover's sender logs for itself once the handover has arrived in time, or nil.
// A region that went by courses which its neighbour never got would often disagree with it at a crossing.
func (h *Handover) Receipt() *Handover {
	if len(h.Courses) == 0 {
		return nil
	}
	return &Handover{From: h.From, To: h.To, TimeMs: h.TimeMs + courseDelayMs, Courses: h.Courses}
}

// homesAround returns the regions at the corners of a square about a point.
func (s *step) homesAround(lat, lon, reachM float64) [4]int {
	scale := geo.ScaleAt(lat)
	south, north := lat-reachM/scale.NorthM, lat+reachM/scale.NorthM
	west, east := geo.WrapLon(lon-reachM/scale.EastM), geo.WrapLon(lon+reachM/scale.EastM)
	return [4]int{s.Layout.Home(south, west), s.Layout.Home(south, east), s.Layout.Home(north, west), s.Layout.Home(north, east)}
}

func rounded(x, perUnit float64) float64 { return math.Round(x*perUnit)/perUnit + 0 }

// followCourses keeps the courses that hold now or will, and finds the region in which each id's lies now.
func (s *step) followCourses() {
	courses := slices.Clone(s.before.Courses)
	for _, h := range s.Handovers {
		courses = append(courses, h.Courses...)
	}
	slices.SortFunc(courses, func(a, b Course) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.FromMs, a.FromMs), cmp.Compare(a.AtMs, b.AtMs),
			cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon), cmp.Compare(a.Ve, b.Ve), cmp.Compare(a.Vn, b.Vn))
	})
	s.owners = map[ID]int{}
	for _, c := range slices.Compact(courses) {
		sinceMs := s.TimeMs - c.FromMs
		if _, superseded := s.owners[c.ID]; superseded || sinceMs >= courseLastsMs {
			continue
		}
		if s.courses = append(s.courses, c); sinceMs >= 0 {
			place := c.placeAt(s.TimeMs)
			s.owners[c.ID] = s.Layout.Home(place.Lat, place.Lon)
		}
	}
}

// owner returns the region that shows a vessel. One without a course, such as a new one, goes by its
// sharpest report: both sides of a seam hear that, whatever else they make of it.
func (s *step) owner(v *vessel) int {
	if owner, found := s.owners[v.ID]; found {
		group := &s.scene.Groups[s.sources[v.anchor].Group]
		if homes := s.homesAround(group.Lat, group.Lon+s.meridian, coast.StrayM); slices.Contains(homes[:], owner) {
			return owner
		}
	}
	return s.Layout.Home(s.placeOf(v))
}

// Withheld is a confirmed vessel that is left to another region to show.
type Withheld struct {
	Anchor api.Source
	Owner  int
}

func (s *step) withheld() (vessels []Withheld) {
	var p painter
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.dead && v.Confirmed && !v.Shown && !s.scene.Groups[g].Eclipsed {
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
