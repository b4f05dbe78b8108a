package border

import (
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

const (
	// keptM is how near to its waters a sector may come to show a vessel that is not reported again.
	keptM = 1000
	// A vessel under way is shown for at most this long after its last report.
	shownForS = 75
	// A course that has moved no further than this either way is within the reach of every sector that kept the one before.
	stayedM = 0.9 * (ReachM - keptM)
)

// Course is where a report puts a vessel and, if that is fast enough to cross a sector's reach between two reports, where it is heading.
type Course struct{ Lat, Lon, AheadLat, AheadLon float64 }

// CourseOf returns a report's.
func CourseOf(s *api.State) Course {
	const slowest = float64(keptM) / shownForS
	c, speed2 := Course{s.Lat, s.Lon, s.Lat, s.Lon}, float64(s.Ve*s.Ve)+float64(s.Vn*s.Vn)
	if speed2 > slowest*slowest {
		seconds, scale := shownForS-keptM/math.Sqrt(speed2), geo.ScaleAt(s.Lat)
		c.AheadLat, c.AheadLon = s.Lat+float64(seconds*s.Vn)/scale.NorthM, geo.WrapLon(s.Lon+float64(seconds*s.Ve)/scale.EastM)
	}
	return c
}

// Meets reports whether the course may pass through some waters.
func (c Course) Meets(w *coast.Waters) bool { return w.Meets(c.Lat, c.Lon, c.AheadLat, c.AheadLon) }

// Follows reports whether every sector that Keeps an earlier course of the same label Reaches this one.
func (c Course) Follows(before Course) bool {
	return near(c.Lat, c.Lon, before.Lat, before.Lon) && near(c.AheadLat, c.AheadLon, before.AheadLat, before.AheadLon)
}

func near(lat, lon, otherLat, otherLon float64) bool {
	scale := geo.ScaleAt(lat)
	return math.Abs(lat-otherLat)*scale.NorthM <= stayedM && math.Abs(geo.WrapLon(lon-otherLon))*scale.EastM <= stayedM
}

// Reaches reports whether the sector fuses a report.
func (s *Side) Reaches(report *api.State) bool { return CourseOf(report).Meets(&s.reach) }

// Shares reports whether another sector may.
func (s *Side) Shares(report *api.State) bool {
	c := CourseOf(report)
	return !s.unshared.Contains(c.Lat, c.Lon) || !s.unshared.Contains(c.AheadLat, c.AheadLon)
}

// Keeps reports whether the sector could come to show a vessel on the strength of a report, if no later one came.
func (s *Side) Keeps(report *api.State) bool { return CourseOf(report).Meets(&s.near) }
