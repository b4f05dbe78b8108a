package fleet

import (
	"cmp"
	"slices"

	"coastpic/internal/alerts/plane"
)

// A vessel that is lost in one sector and returns in the next may have crossed a zone meanwhile. So a watch tells its neighbours
// where it last had each vessel that it loses, and they draw the way across the gap from there.

// mostWakes of the neighbours' are kept: the newest.
const mostWakes = 16_384

// Wake is where a watch was last sure of a vessel that it has lost.
type Wake struct {
	ID     string  `json:"id"`
	MMSI   uint32  `json:"mmsi,omitempty"`
	TimeMs int64   `json:"time_ms"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
}

// Plot is where a vessel was shown with a measurement of some time, and how fast it then was.
type Plot struct {
	At       plane.Point
	SeenMs   int64
	SpeedMps float64
}

// LeaveWake notes that the zones have been held against a vessel as far as the place where it is shown.
func (v *Vessel) LeaveWake(g *Glance, timeMs int64) {
	if v.Wake, v.WakeMs = g.Point, timeMs; v.HasNewFix() {
		v.Plot = Plot{At: g.Point, SeenMs: v.SeenMs, SpeedMps: g.Speed}
	}
}

// HasNewFix reports whether a vessel has been measured since its Plot.
func (v *Vessel) HasNewFix() bool { return v.SeenMs > v.Plot.SeenMs }

// Wake returns what the neighbours are told of a lost vessel's way.
func (l *Lost) Wake() Wake {
	v := &l.Vessel
	return Wake{v.ID, v.MMSI, v.WakeMs, v.Wake.Lat, v.Wake.Lon}
}

// JoinWakes returns each wake of two lists once, oldest first.
func JoinWakes(kept, told []Wake) []Wake {
	if len(told) == 0 {
		return kept
	}
	all := slices.Concat(kept, told)
	slices.SortStableFunc(all, func(a, b Wake) int { return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.ID, b.ID)) })
	return slices.Compact(all)
}

// UnseenCourseMs is the longest gap over which a vessel may have kept a straight course unseen.
const UnseenCourseMs = 1_800_000

// TakeWakes gives each vessel that has come out of a neighbour's gap its wake, and returns those that are yet to be used, oldest first.
func (f *Fleet) TakeWakes(kept, told []Wake) (unused []Wake) {
	kept = JoinWakes(kept, told)
	for _, w := range kept[max(0, len(kept)-mostWakes):] {
		i, back := f.Place(f.Register.Present(w.ID))
		if !back {
			i, back = f.ByMMSI.Get(w.MMSI)
		}
		switch {
		case f.TimeMs-w.TimeMs > UnseenCourseMs, back && f.Vessels[i].ToldWakeMs >= w.TimeMs:
		case back && f.Vessels[i].FirstSeenMs > w.TimeMs:
			v := f.Edit(i)
			v.Wake, v.WakeMs, v.ToldWakeMs = plane.Point{Lat: w.Lat, Lon: w.Lon}, w.TimeMs, w.TimeMs
			v.Plot = Plot{At: v.Wake, SeenMs: w.TimeMs}
		default:
			unused = append(unused, w)
		}
	}
	return unused
}
