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
//
// A course belongs to the vessel's labels, which are the same everywhere, and not to its id, which may not be.

// Course decides which region shows a vessel: the one in which the course lies at the picture's time.
type Course struct {
	FromMs int64 // when it takes effect
	LaidBy int   // a region
	// Point is where the course lies at a time, with a true longitude.
	AtMs int64
	gaussian.Point
}

func (c *Course) homeAt(layout *coast.Layout, timeMs int64) int {
	p := c.Point
	p.Advance(float64(timeMs-c.AtMs)/1000, geo.ScaleAt(p.Lat))
	return layout.Home(p.Lat, geo.WrapLon(p.Lon))
}

// newerThan orders the lines of courses. Two regions that each repeated their own would take turns for ever.
func (c *Course) newerThan(other *Course) bool {
	return cmp.Or(cmp.Compare(c.AtMs, other.AtMs), cmp.Compare(c.Lat, other.Lat), cmp.Compare(c.Lon, other.Lon)) > 0
}

const (
	// Courses take effect this long after the rest of their handover, so that they are logged in time
	// for revision 0 too. One that is not renewed still holds through an outage and its aftermath.
	courseDelayMs, courseLastsMs = 5000, silenceMs
	// A course is laid down if it comes this near to a seam, or could within so many seconds.
	nearSeamM, nearSeamS = 400, 30
	// A vessel gets a new course only when it is this far outside the last one's region, and will stay so. By then its own place decides.
	offCourseM = coast.StrayM + 50
)

// layCourse sets a shown vessel's course, if it needs one. The first is repeated for as long as it
// will do: an outage can leave one region with a handover more than the other, which must then change nothing.
func (s *step) layCourse(g int32) (nearSeam bool) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	fromMs, ahead := s.TimeMs+handoverDelayMs+courseDelayMs, group.Point
	ahead.Advance((handoverDelayMs+courseDelayMs)/1000, group.Scale)
	layout := s.Layout.At(fromMs + nearSeamS*1000) // with any seam that a split is about to make
	homes := homesAround(layout, ahead.Lat, ahead.Lon+s.meridian, nearSeamM+float64(math.Sqrt(ahead.Speed2())*nearSeamS))
	if slices.Min(homes[:]) == slices.Max(homes[:]) {
		return false
	}
	offCourse := func(p *gaussian.Point, timeMs int64) bool {
		near := homesAround(layout, p.Lat, p.Lon+s.meridian, offCourseM)
		return !slices.Contains(near[:], v.Course.homeAt(layout, timeMs))
	}
	if v.Course.FromMs == 0 || offCourse(&group.Point, s.TimeMs) && offCourse(&ahead, fromMs) {
		v.Course = Course{AtMs: fromMs, Point: s.written(ahead)}
	}
	v.Course.FromMs, v.Course.LaidBy = fromMs, s.Region
	return true
}

// Receipt returns what a handover's sender logs for itself once the handover has arrived in time, or nil.
// A region that went by courses which its neighbour never got would often disagree with it at a crossing.
func (h *Handover) Receipt() *Handover {
	tracks := slices.DeleteFunc(slices.Clone(h.Tracks), func(t HandedTrack) bool { return t.Course.FromMs == 0 })
	if len(tracks) == 0 {
		return nil
	}
	return &Handover{From: h.From, To: h.To, TimeMs: h.TimeMs + courseDelayMs, Tracks: tracks}
}

// keepCourses lists those that hold now or will. The list depends on nothing but what was logged, so neighbours have the same.
func (s *step) keepCourses() {
	tracks := slices.Clone(s.before.Courses)
	for _, h := range s.Handovers {
		for k := range h.Tracks {
			if h.Tracks[k].Course.FromMs != 0 {
				tracks = append(tracks, &h.Tracks[k])
			}
		}
	}
	slices.SortFunc(tracks, func(a, b *HandedTrack) int {
		if a.ID != b.ID {
			return cmp.Compare(a.ID, b.ID)
		}
		return cmp.Or(cmp.Compare(b.Course.FromMs, a.Course.FromMs), a.Course.LaidBy-b.Course.LaidBy)
	})
	first := 0 // of those kept for one id
	for k, t := range tracks {
		if k > 0 && tracks[k-1].ID != t.ID {
			first = len(s.courses)
		}
		supersedes := func(newer *HandedTrack) bool {
			return newer.Course.FromMs <= max(s.TimeMs, t.Course.FromMs) && slices.ContainsFunc(t.Labels, func(l SiteLabel) bool { return slices.Contains(newer.Labels, l) })
		}
		if s.TimeMs-t.Course.FromMs < courseLastsMs && !slices.ContainsFunc(s.courses[first:], supersedes) {
			s.courses = append(s.courses, t)
		}
	}
}

// followCourses gives each label the newest course that lists it, and each vessel the course of most of its labels.
func (s *step) followCourses() (followers []*vessel) {
	s.keepCourses()
	var groups []int32
	for k, t := range s.courses {
		if t.Course.FromMs > s.TimeMs {
			continue
		}
		for _, label := range t.Labels {
			source := s.sourceOf(label)
			if source != nil && (source.course == none || t.Course.FromMs > s.courses[source.course].Course.FromMs) {
				source.course, groups = int32(k), append(groups, source.Group)
			}
		}
	}
	for _, g := range groups {
		if v := &s.vessels[g]; v.agreed == nil {
			v.agreed, followers = s.electCourse(s.scene.Groups[g].Members), append(followers, v)
			if v.agreed.Course.newerThan(&v.Course) {
				v.Course = v.agreed.Course
			}
		}
	}
	return followers
}

// electCourse returns the course that most of some sources have. Of equals it takes the newest, and then the first.
func (s *step) electCourse(members []int32) *HandedTrack {
	votes := make([]int32, 0, allLabels)
	for _, i := range members {
		if course := s.sources[i].course; course != none {
			votes = append(votes, course)
		}
	}
	slices.Sort(votes)
	best, most := (*HandedTrack)(nil), 0
	for len(votes) > 0 {
		count, _ := slices.BinarySearch(votes, votes[0]+1)
		if t := s.courses[votes[0]]; count > most || count == most && t.Course.FromMs > best.Course.FromMs {
			best, most = t, count
		}
		votes = votes[count:]
	}
	return best
}

// restoreNames gives a vessel the name that its course was agreed under, if that is the older, or if
// its own is another's. After an outage a region often has to name a vessel from one stale label.
func (s *step) restoreNames(followers []*vessel) {
	for _, v := range followers {
		agreed := v.agreed
		// Courses that were under way at the last restoring have the wrong name, and would swap it back.
		if agreed.ID == v.ID || agreed.SeenMs < v.RestoredMs || s.recognise(&agreed.Trace) != v || s.countLabels(v, agreed.Labels) < 2 {
			continue
		}
		bearer := s.bearerOf(agreed.ID)
		if bearer != nil && bearer.agreed != nil && bearer.agreed.ID == agreed.ID {
			continue
		}
		if agreed.BornMs < v.BornMs || slices.ContainsFunc(followers, func(other *vessel) bool { return other.agreed.ID == v.ID }) {
			s.rename(v, agreed.Name)
			if v.RestoredMs = s.TimeMs; bearer != nil {
				bearer.RestoredMs = s.TimeMs
			}
		}
	}
}
