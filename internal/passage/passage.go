// Package passage finds who was in an area, or near a ship, from the tracks of the finals. It is pure.
package passage

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/scope"
	"coastpic/internal/tracking/geo"
)

// Question names a range of seconds, and one of three kinds of area.
type Question struct {
	FromMs, ToMs int64

	Box     *coast.Bounds `json:",omitempty"`
	Polygon [][2]float64  `json:",omitempty"`
	// Near is a ship's MMSI, and Course where the finals show it.
	Near    uint32           `json:",omitempty"`
	Course  []api.TrailPoint `json:",omitempty"`
	WithinM float64          `json:",omitempty"`

	Sight *scope.Told `json:",omitempty"` // of a caller with a scope
}

// Area is a question's, made ready for many points. It never changes.
type Area struct {
	Question
	// Around holds all of it, so that most of a file need not be read. For a ship's waters it may reach past ±180°.
	Around coast.Bounds

	ring   coast.Ring
	course map[int64][]api.TrailPoint // by second: two tracks may have one MMSI
	sight  *scope.Sight
}

// Area returns the question's.
func (q Question) Area() *Area {
	a := &Area{Question: q, course: map[int64][]api.TrailPoint{}}
	if q.Box == nil && len(q.Polygon) > 0 {
		a.ring = coast.NewRing(q.Polygon)
		a.Box = &a.ring.Bounds
	}
	around := coast.Bounds{West: math.Inf(1), South: math.Inf(1), East: math.Inf(-1), North: math.Inf(-1)}
	for _, p := range q.Course {
		scale := geo.ScaleAt(p.Lat)
		northDeg, eastDeg := q.WithinM/scale.NorthM, q.WithinM/scale.EastM
		around.South, around.North = min(around.South, p.Lat-northDeg), max(around.North, p.Lat+northDeg)
		around.West, around.East = min(around.West, p.Lon-eastDeg), max(around.East, p.Lon+eastDeg)
		a.course[p.TimeMs/1000] = append(a.course[p.TimeMs/1000], p)
	}
	a.Around = *cmp.Or(a.Box, &around)
	if q.Sight != nil {
		a.sight = q.Sight.Sight()
	}
	return a
}

// MayHold reports whether a point is in the area at some time.
func (a *Area) MayHold(lat, lon float64) bool {
	return a.Box == nil || a.Box.Contains(lat, lon) && (len(a.Polygon) == 0 || a.ring.Contains(lat, lon))
}

// Holds reports whether a point that it MayHold is in it at one time.
func (a *Area) Holds(timeMs int64, lat, lon float64) bool {
	return a.FromMs <= timeMs && timeMs <= a.ToMs && (a.Box != nil || slices.ContainsFunc(a.course[timeMs/1000], func(ship api.TrailPoint) bool {
		const shortestDegreeM = 110_000
		if math.Abs(lat-ship.Lat)*shortestDegreeM > a.WithinM {
			return false
		}
		scale := geo.ScaleAt(ship.Lat)
		return math.Hypot(geo.WrapLon(lon-ship.Lon)*scale.EastM, (lat-ship.Lat)*scale.NorthM) <= a.WithinM
	}))
}

// Fix is one track in one final, at a point that the area Holds.
type Fix struct {
	ID          string
	TimeMs      int64
	Lat, Lon    float64
	MMSI        uint32
	Class       api.Class
	Particulars string // JSON
	Akin        string // the ids in its was, maybe_was and part_of, parted by spaces
}

// Search gathers passages. It is for one goroutine.
type Search struct {
	*Area
	runs   []run
	joined int // how many there were after they were last joined
}

type run struct {
	api.Passage
	particulars string
}

// Search starts one.
func (a *Area) Search() *Search { return &Search{Area: a} }

// Add takes fixes in any order, and repeats. It is quickest if one track's come together, in order of time.
func (s *Search) Add(f Fix) {
	if s.Near != 0 && f.MMSI == s.Near {
		return
	}
	if s.sight != nil && (!s.sight.Covers(f.Lat, f.Lon) || s.sight.At(f.TimeMs).Hides(f.Class, f.MMSI, f.ID) || s.sight.HidesKin(strings.Fields(f.Akin)...)) {
		return
	}
	r := run{api.Passage{ID: f.ID, MMSI: f.MMSI, Identity: f.Class, EnteredMs: f.TimeMs, LeftMs: f.TimeMs}, strings.TrimPrefix(f.Particulars, "null")}
	s.runs = extended(s.runs, r)
}

// extended adds a run to the last, if it goes on from that.
func extended(runs []run, r run) []run {
	if len(runs) == 0 {
		return append(runs, r)
	}
	last := &runs[len(runs)-1]
	if last.ID != r.ID || r.EnteredMs < last.EnteredMs || r.EnteredMs > last.LeftMs+1000 {
		return append(runs, r)
	}
	if r.LeftMs > last.LeftMs {
		last.LeftMs, last.MMSI, last.Identity = r.LeftMs, cmp.Or(r.MMSI, last.MMSI), cmp.Or(r.Identity, last.Identity)
		last.Name, last.particulars = cmp.Or(r.Name, last.Name), cmp.Or(r.particulars, last.particulars)
	}
	return runs
}

// Take adds what another search has found. It copies the texts, which may share memory with whole pages of a file.
func (s *Search) Take(other *Search) {
	for _, r := range other.runs {
		r.ID, r.particulars = strings.Clone(r.ID), strings.Clone(r.particulars)
		s.runs = append(s.runs, r)
	}
	if len(s.runs) > 4*s.joined {
		s.join()
	}
}

func (s *Search) join() {
	slices.SortFunc(s.runs, func(a, b run) int { return cmp.Or(strings.Compare(a.ID, b.ID), cmp.Compare(a.EnteredMs, b.EnteredMs)) })
	joined := s.runs[:0]
	for _, r := range s.runs {
		joined = extended(joined, r)
	}
	s.runs, s.joined = joined, len(joined)
}

// Passages returns all that were found, in order of entry.
func (s *Search) Passages() []api.Passage {
	s.join()
	all := make([]api.Passage, len(s.runs))
	for i, r := range s.runs {
		stated := api.Particulars{Name: r.Name}
		if r.particulars != "" {
			_ = json.Unmarshal([]byte(r.particulars), &stated) // history made it with json.Marshal
		}
		all[i], all[i].Name = r.Passage, stated.Name
	}
	slices.SortStableFunc(all, func(a, b api.Passage) int { return cmp.Compare(a.EnteredMs, b.EnteredMs) })
	return all
}

// Join makes one passage of the parts that several sectors, or several hours, have of it.
func Join(parts []api.Passage) []api.Passage {
	var s Search
	for _, p := range parts {
		s.runs = append(s.runs, run{Passage: p})
	}
	return s.Passages()
}

// Found is the outcome of one sector's search.
type Found struct {
	Passages []api.Passage `json:",omitempty"`
	// Unread is as in a trail's search.
	Unread []api.TrailGap `json:",omitempty"`
	// FirstMs is a time before which there is no final to read.
	FirstMs int64
}

// LastMs is the time up to which every sector that was searched has its finals. Each awaits all that follow its own.
func (f Found) LastMs() int64 {
	endless := slices.MaxFunc(f.Unread, func(a, b api.TrailGap) int {
		return cmp.Or(cmp.Compare(a.ToMs, b.ToMs), cmp.Compare(b.FromMs, a.FromMs))
	})
	return endless.FromMs - 1
}
