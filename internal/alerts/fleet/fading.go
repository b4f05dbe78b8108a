package fleet

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// A ship that sinks fades from the picture. Its receivers and radars reckon on for a minute, the best placed let go first, and its
// ellipse grows until any clutter or neighbour falls inside and passes for a measurement of it. So a loss is judged on the vessel as it
// was when its measurements lapsed, and only one that pins it down again counts as its return. journal/sinkings.md has the numbers.

// A vessel's measurements have lapsed once it has had none for this long.
const lapseMs = 10_000

// followFading keeps a ship that was heard and sighted as it is when its measurements lapse, until it is surely measured again.
func (v *Vessel) followFading(t *api.Track, timeMs int64) {
	unseenMs := timeMs - v.SeenMs
	switch {
	case v.Faded == nil:
		wasWellHeld := v.BroadcastMs >= v.SeenMs && v.SeenMs-v.Sighted.TimeMs <= CurrentMs && v.SeenMs-v.BornMs >= EstablishedMs
		if lapseMs <= unseenMs && unseenMs < OverdueMs && wasWellHeld {
			v.Faded = new(*v)
			v.Faded.Swallowed, v.Faded.Missed = nil, nil
		}
	case v.MeasuredMs == timeMs && v.Faded.isBorneOutBy(t), timeMs-v.Faded.SeenMs > SearchMs:
		v.Faded = nil
	}
}

// isBorneOutBy reports whether a track that has just been measured is about as sharp as the vessel's was, or is a broadcast that
// radars confirm.
func (v *Vessel) isBorneOutBy(t *api.Track) bool {
	const sharpM, times = 100, 3
	return plane.SigmaM(&t.State) <= max(sharpM, times*plane.SigmaM(&v.Fix)) || plane.Broadcasts(t) && t.Flags&api.Unconfirmed == 0
}

func (v *Vessel) lastSureMs() int64 { return cmp.Or(v.Faded, v).SeenMs }

// AsLastSure returns the vessel on which its loss is judged.
func (v *Vessel) AsLastSure() *Vessel {
	if v.Faded == nil {
		return v
	}
	faded := *v.Faded
	faded.ID, faded.Private, faded.AbroadMs, faded.PartedMs = v.ID, v.Private, v.AbroadMs, v.PartedMs
	faded.CameOver, faded.CameNamed = v.CameOver, v.CameNamed
	return &faded
}
