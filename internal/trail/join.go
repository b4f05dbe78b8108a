package trail

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
)

const (
	// WholeMs is the newest part of a trail, which has a point for every second.
	WholeMs = 3_600_000
	// mostThinned points stand for all that is older.
	mostThinned = 3600
	// A revision 0 may go on showing a track for this long after the final has merged it into another.
	mergeTakesMs = 15_000
)

// leg is the sightings of one id, oldest first.
type leg []Sighting

func (l leg) id() string     { return l[0].ID }
func (l leg) firstMs() int64 { return l[0].TimeMs }
func (l leg) lastMs() int64  { return l[len(l)-1].TimeMs }

// namesMs returns when the leg first gave an id as a former one.
func (l leg) namesMs(id string) (timeMs int64, named bool) {
	i := slices.IndexFunc(l, func(s Sighting) bool { return slices.Contains(s.Was, id) })
	return l[max(i, 0)].TimeMs, i >= 0
}

// join returns a vessel's points, oldest first, from what each sector's search has found.
func join(q Question, sightings []Sighting) []api.TrailPoint {
	byID := map[string]leg{}
	for _, s := range slices.SortedStableFunc(slices.Values(sightings), byTime) {
		// Just before a division, one sector has a second's revision 0, and another its final.
		switch l := byID[s.ID]; {
		case len(l) == 0 || l.lastMs() != s.TimeMs:
			byID[s.ID] = append(l, s)
		case s.Final:
			l[len(l)-1] = s
		}
	}
	// Where two tracks could be the vessel, such as two with one MMSI, the one that was shown for longer stands.
	legs := slices.SortedFunc(maps.Values(byID), func(a, b leg) int { return cmp.Or(len(b)-len(a), cmp.Compare(a.id(), b.id())) })
	if q.MMSI == 0 {
		legs = lineOf(q.IDs, legs)
	}
	bySecond := map[int64]api.TrailPoint{}
	for _, l := range slices.Backward(legs) {
		for _, s := range l {
			bySecond[s.TimeMs] = s.TrailPoint
		}
	}
	points := slices.AppendSeq([]api.TrailPoint{}, maps.Values(bySecond))
	slices.SortFunc(points, func(a, b api.TrailPoint) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	return points
}

// lineOf returns the leg of the id that was asked for, and the parts of the legs that it came from and went into.
func lineOf(ids []string, legs []leg) []leg {
	if len(legs) == 0 {
		return nil
	}
	// If the id was not shown in these times, the longest of its relations stands for it.
	own := legs[max(0, slices.IndexFunc(legs, func(l leg) bool { return l.id() == ids[0] }))]
	line := []leg{own}
	for heir := heirOf(own, ids, legs); heir != nil; heir = heirOf(heir, ids, legs) {
		line = append(line, heir)
	}
	for forebear := forebearOf(own, ids, legs); forebear != nil; forebear = forebearOf(forebear, ids, legs) {
		line = append(line, forebear)
	}
	return line
}

// heirOf returns what came after a leg's end. A track that split from it earlier is another vessel.
func heirOf(l leg, ids []string, legs []leg) leg {
	var next leg
	for _, other := range legs {
		namedMs, named := other.namesMs(l.id())
		switch {
		case other.lastMs() <= l.lastMs():
		case named && namedMs >= l.lastMs()-mergeTakesMs:
			return other.within(l.lastMs()+1, other.lastMs())
		case named || other.firstMs() <= l.lastMs() || !slices.Contains(ids, other.id()):
		case next == nil || other.firstMs() < next.firstMs():
			next = other // the watch knows it for the same vessel, back from a gap in the cover
		}
	}
	return next
}

// forebearOf returns what came before a leg's start: the longest of its former ids, or else the last that the watch knows of.
func forebearOf(l leg, ids []string, legs []leg) leg {
	var last leg
	for _, other := range legs {
		_, named := l.namesMs(other.id())
		switch {
		case other.firstMs() >= l.firstMs():
		case named:
			return other.within(other.firstMs(), l.firstMs()-1)
		case !slices.Contains(ids, other.id()):
		case last == nil || other.lastMs() > last.lastMs():
			last = other.within(other.firstMs(), l.firstMs()-1)
		}
	}
	return last
}

// within cuts a leg down to some times.
func (l leg) within(fromMs, toMs int64) leg {
	return slices.DeleteFunc(slices.Clone(l), func(s Sighting) bool { return s.TimeMs < fromMs || s.TimeMs > toMs })
}

// thin spaces out the points that are over an hour older than the newest.
func thin(points []api.TrailPoint) []api.TrailPoint {
	if len(points) == 0 {
		return points
	}
	wholeFromMs := points[len(points)-1].TimeMs - WholeMs
	everyMs := (wholeFromMs - points[0].TimeMs) / mostThinned
	var dueMs int64
	return slices.DeleteFunc(points, func(p api.TrailPoint) bool {
		if p.TimeMs < min(dueMs, wholeFromMs) {
			return true
		}
		dueMs = p.TimeMs + everyMs
		return false
	})
}
