package alerts

import (
	"cmp"
	"slices"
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

// DueWakes returns those of the vessels that have just been lost. Mail may be stopped just then, so it also has the older ones, in turn.
func (m *Memory) DueWakes() (wakes []Wake) {
	const toldForMs, retoldEveryS = 5000, 30
	for _, l := range slices.Backward(m.Lost) {
		agoMs := m.TimeMs - l.LostMs
		if agoMs > unseenCourseMs {
			break
		}
		if agoMs > toldForMs && agoMs/1000%retoldEveryS != 0 {
			continue
		}
		if i, shown := placeOf(m.Vessels, l.ReturnedAs); !shown || m.Vessels[i].Foreign {
			wakes = append(wakes, l.wake())
		}
	}
	return wakes
}

func (l *lost) wake() Wake {
	v := &l.Vessel
	return Wake{v.ID, v.MMSI, v.WakeMs, v.Wake.Lat, v.Wake.Lon}
}

// wakesBeyond returns those that one half of a dividing sector keeps. The vessels lost in the other half are a neighbour's from now on.
func (m *Memory) wakesBeyond(within func(lat, lon float64) bool) []Wake {
	var left []Wake
	for _, l := range m.Lost {
		if l.ReturnedAs == "" && !within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			left = append(left, l.wake())
		}
	}
	return joinWakes(m.Wakes, left)
}

// joinWakes returns each wake of two lists once, oldest first.
func joinWakes(kept, told []Wake) []Wake {
	if len(told) == 0 {
		return kept
	}
	all := slices.Concat(kept, told)
	slices.SortStableFunc(all, func(a, b Wake) int { return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.ID, b.ID)) })
	return slices.Compact(all)
}

// takeWakes gives each vessel that has come out of a neighbour's gap its wake, and returns those that are yet to be used, oldest first.
func (f *fleet) takeWakes(kept, told []Wake) (unused []Wake) {
	kept = joinWakes(kept, told)
	for _, w := range kept[max(0, len(kept)-mostWakes):] {
		i, back := f.place(f.register.Present(w.ID))
		if !back {
			i, back = f.byMMSI.Get(w.MMSI)
		}
		switch {
		case f.timeMs-w.TimeMs > unseenCourseMs, back && f.vessels[i].ToldWakeMs >= w.TimeMs:
		case back && f.vessels[i].FirstSeenMs > w.TimeMs:
			v := f.edit(i)
			v.Wake, v.WakeMs, v.ToldWakeMs = point{w.Lat, w.Lon}, w.TimeMs, w.TimeMs
		default:
			unused = append(unused, w)
		}
	}
	return unused
}
