package fleet

import (
	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
)

// steadyMs is how long a vessel must have broadcast an MMSI for that to be taken as its own.
const steadyMs = 10_000

// RestingGapMs is how often a vessel at rest broadcasts.
const RestingGapMs = 180_000

// trustInherited takes the MMSIs that earlier rules have handed over for their vessels' own. Nothing says which receiver heard
// one that has fallen silent, so any that works and has it well in range stands for that.
func (f *Fleet) trustInherited(inherited func(id string) bool, sensors *Sensors) {
	for i := 0; i < len(f.Tracks) && inherited != nil; i++ {
		t, v := &f.Tracks[i], f.Vessels[i]
		if t.MMSI == 0 || v.MMSI != 0 && v.MMSI != t.MMSI || !inherited(t.ID) {
			continue
		}
		v = f.Edit(i)
		if v.MMSI == 0 {
			v.MMSI, v.Particulars, v.BroadcastMs, v.ArrivedMs = t.MMSI, t.Particulars, f.TimeMs, f.TimeMs
		}
		if v.ExcusedUntilMs == 0 {
			v.ExcusedUntilMs = f.TimeMs + LongestGapMs(t)
		}
		v.NamedMs = min(v.NamedMs, v.BroadcastMs-steadyMs)
		for site := 0; site < len(sensors.Sites) && !sensors.WouldStillHold(v.Heard, plane.PositionOf(&t.State)); site++ {
			if w := (Witness{Site: int32(site), TimeMs: f.TimeMs}); sensors.Sites[site].Kind == coast.AIS && sensors.WouldStillHold(w, plane.PositionOf(&t.State)) {
				v.Heard = w
			}
		}
	}
}

// LongestGapMs is how long a transponder may take to send again.
func LongestGapMs(t *api.Track) int64 {
	if plane.SpeedOf(&t.State) < plane.UnderWayMps {
		return RestingGapMs
	}
	return 30_000
}

// IsNamed reports whether a vessel has broadcast its MMSI for long enough for that to be no passing error.
func (v *Vessel) IsNamed() bool { return v.MMSI != 0 && v.BroadcastMs-v.NamedMs >= steadyMs }
