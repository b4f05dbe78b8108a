package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
)

const (
	underWayMps = 1.5 // about 3 knots
	stoppedMps  = 0.75
	// mostFormerIDs are remembered for a vessel.
	mostFormerIDs = 16
)

// vessel is what the watch remembers of one vessel, through changes of its track's id.
type vessel struct {
	ID      string
	Was     []string // oldest first
	BornMs  int64
	Foreign bool // a neighbouring sector shows it

	Fix    api.State // as it was shown when a sensor last measured it
	SeenMs int64
	Dark   bool

	// MMSI and Particulars are the last that it broadcast, from NamedMs until BroadcastMs.
	MMSI                 uint32
	Particulars          *api.Particulars
	NamedMs, BroadcastMs int64

	Sighted, Heard witness // the last radar or camera, and the last receiver, that held it
	CorroboratedMs int64   // when it was last sighted from two places

	UnderWayMs int64 // when it was last surely under way
	Anchorage  anchorage
}

// observe brings a vessel up to date with its track.
func (v *vessel) observe(t *api.Track, said testimony, timeMs int64) {
	v.ID, v.Dark = t.ID, !broadcasts(t)
	if seenMs := cmp.Or(t.SeenMs, newestSourceMs(t)); seenMs > v.SeenMs {
		v.Fix, v.SeenMs = t.State, seenMs
	}
	if !v.Dark {
		if t.MMSI != v.MMSI {
			v.MMSI, v.Particulars, v.NamedMs = t.MMSI, nil, timeMs
		}
		v.Particulars, v.BroadcastMs = cmp.Or(t.Particulars, v.Particulars), timeMs
	}
	v.Sighted, v.Heard = cmp.Or(said.sighted, v.Sighted), cmp.Or(said.heard, v.Heard)
	if said.masts > 1 {
		v.CorroboratedMs = timeMs
	}
	if speedOf(&t.State) > underWayMps+sigmaMps(&t.State) {
		v.UnderWayMs = timeMs
	}
	v.Anchorage.observe(t, timeMs)
}

func newestSourceMs(t *api.Track) (ms int64) {
	for i := range t.Sources {
		ms = max(ms, t.Sources[i].TimeMs)
	}
	return ms
}

// absorb takes another record for one of the same vessel.
func (v *vessel) absorb(other *vessel, timeMs int64) {
	id, was := v.ID, slices.Concat(other.Was, []string{other.ID}, v.Was)
	switch {
	case v.BornMs == timeMs: // it has no past of its own
		*v = *other
	case v.MMSI == 0:
		v.MMSI, v.Particulars, v.NamedMs, v.BroadcastMs, v.Heard = other.MMSI, other.Particulars, other.NamedMs, other.BroadcastMs, other.Heard
	}
	was = slices.DeleteFunc(was, func(former string) bool { return former == id })
	v.ID, v.Was, v.BornMs = id, was[max(0, len(was)-mostFormerIDs):], min(v.BornMs, other.BornMs)
}

func (v *vessel) answersTo(id string) bool { return v.ID == id || slices.Contains(v.Was, id) }

// name is what an alert's reason calls the vessel.
func (v *vessel) name() string {
	switch {
	case v.Particulars != nil && v.Particulars.Name != "":
		return v.Particulars.Name
	case v.MMSI != 0:
		return "MMSI " + formatMMSI(v.MMSI)
	}
	return "Track " + v.ID
}
