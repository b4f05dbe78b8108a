package border

import (
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

const (
	// A course is its report's position alone, unless its vessel may be shown further than this from there.
	aheadBeyondM = ReachM / 2
	// A vessel under way is shown for at most this long after its last report.
	shownForS = 75
)

// Course is where a report puts a vessel and, if that is fast enough to cross a sector's reach between two reports, where it is heading.
type Course struct{ Lat, Lon, AheadLat, AheadLon float64 }

// CourseOf returns a report's.
func CourseOf(s *api.State) Course {
	const slowest = float64(aheadBeyondM) / shownForS
	c, speed2 := Course{s.Lat, s.Lon, s.Lat, s.Lon}, float64(s.Ve*s.Ve)+float64(s.Vn*s.Vn)
	if speed2 > slowest*slowest {
		seconds, scale := shownForS-aheadBeyondM/math.Sqrt(speed2), geo.ScaleAt(s.Lat)
		c.AheadLat, c.AheadLon = s.Lat+float64(seconds*s.Vn)/scale.NorthM, geo.WrapLon(s.Lon+float64(seconds*s.Ve)/scale.EastM)
	}
	return c
}

// Meets reports whether the course may pass through some waters.
func (c Course) Meets(w *coast.Waters) bool { return w.Meets(c.Lat, c.Lon, c.AheadLat, c.AheadLon) }

// leaves reports whether an earlier course meets some of the waters, and this one does not.
func (c Course) leaves(w *coast.NestedWaters, before Course) bool {
	if !before.Meets(&w.Waters) {
		return false
	}
	for i := range w.Parts {
		if c.leaves(&w.Parts[i], before) {
			return true
		}
	}
	return !c.Meets(&w.Waters)
}

// Leaves reports whether any sector may fuse a label's earlier course, and not its next. This one need not know how the others have divided.
func (s *Side) Leaves(before, next Course) bool { return next.leaves(&s.reaches, before) }

// Reaches reports whether the sector fuses a report.
func (s *Side) Reaches(report *api.State) bool { return CourseOf(report).Meets(&s.reach) }

// Shares reports whether another sector may.
func (s *Side) Shares(report *api.State) bool {
	c := CourseOf(report)
	return !s.unshared.Contains(c.Lat, c.Lon) || !s.unshared.Contains(c.AheadLat, c.AheadLon)
}

// EachDistantRegion calls a function with each region that has a report within its reach, unless only a sector that Adjoins can.
func (s *Side) EachDistantRegion(report *api.State, do func(region int)) {
	if c := CourseOf(report); !s.environs.Contains(c.Lat, c.Lon) || !s.environs.Contains(c.AheadLat, c.AheadLon) {
		c.eachRegion(&s.reaches, do)
	}
}

func (c Course) eachRegion(w *coast.NestedWaters, do func(region int)) {
	if !c.Meets(&w.Waters) {
		return
	}
	for _, region := range w.Regions {
		do(region)
	}
	for i := range w.Parts {
		c.eachRegion(&w.Parts[i], do)
	}
}
