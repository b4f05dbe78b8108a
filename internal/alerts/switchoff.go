package alerts

import (
	"coastpic/api"
	"coastpic/internal/coast"
)

// steadyMs is how long a vessel must have broadcast an MMSI for that to be taken as its own.
const steadyMs = 10_000

// restingGapMs is how often a vessel at rest broadcasts.
const restingGapMs = 180_000

// detectSwitchOffs finds vessels that fell silent although a working receiver should hear them.
// The tracker calls a vessel dark once its broadcast is overdue, and leaves it its MMSI.
func detectSwitchOffs(s *scene) {
	for _, i := range s.concerned[maySwitchOff] {
		v := s.vessels[i]
		silence := subject{Kind: api.AlertAISOff, Place: formatMMSI(v.MMSI)}
		if v.SwitchedOff = v.SwitchedOff || s.conditions.raised(silence); !v.SwitchedOff && !v.CameDark && !s.wouldBeHeard(i) {
			continue
		}
		if !v.SwitchedOff && s.timeMs < v.ExcusedUntilMs {
			continue
		}
		proofMs := int64(20_000)
		// A small craft at rest broadcasts every three minutes, and one in a crowd must wait for a free slot. A receiver may drop it meanwhile.
		if (s.isStopped(i) || s.crowdOf[i] != nil) && !s.tracks[i].Status.Given {
			proofMs = 130_000
		}
		s.hold(silence, proofMs, s.position(i), func() api.Alert {
			where := "before it entered this sector"
			if !v.CameDark {
				where = "within the range of " + s.sensors.nameOf(v.Heard, s.position(i))
			}
			alert := reason(api.Caution, "%s has stopped broadcasting, %s. %s still follows it.", v.name(), where, s.sensors.sites[v.Sighted.Site].ID)
			if s.conditions.raised(silence) {
				alert.Reason = v.name() + " has stopped broadcasting, and is still followed by radar or camera."
			}
			alert.Tracks = []string{v.ID}
			return alert
		})
	}
}

// wouldBeHeard reports whether one of a vessel's last receivers has worked ever since, or else for long enough to hear it again.
func (s *scene) wouldBeHeard(i int) bool {
	last := s.vessels[i].Heard
	if last.TimeMs != 0 {
		last.TimeMs = max(last.TimeMs, s.timeMs-longestGapMs(&s.tracks[i]))
	}
	return s.sensors.wouldStillHold(last, s.position(i))
}

// trustInherited takes the MMSIs that earlier rules have handed over for their vessels' own. Nothing says which receiver heard
// one that has fallen silent, so any that works and has it well in range stands for that.
func (f *fleet) trustInherited(inherited func(id string) bool, sensors *sensors) {
	for i := 0; i < len(f.tracks) && inherited != nil; i++ {
		t, v := &f.tracks[i], f.vessels[i]
		if t.MMSI == 0 || v.MMSI != 0 && v.MMSI != t.MMSI || !inherited(t.ID) {
			continue
		}
		v = f.edit(i)
		if v.MMSI == 0 {
			v.MMSI, v.Particulars, v.BroadcastMs, v.ArrivedMs = t.MMSI, t.Particulars, f.timeMs, f.timeMs
		}
		if v.ExcusedUntilMs == 0 {
			v.ExcusedUntilMs = f.timeMs + longestGapMs(t)
		}
		v.NamedMs = min(v.NamedMs, v.BroadcastMs-steadyMs)
		for site := 0; site < len(sensors.sites) && !sensors.wouldStillHold(v.Heard, positionOf(&t.State)); site++ {
			if w := (witness{Site: int32(site), TimeMs: f.timeMs}); sensors.sites[site].Kind == coast.AIS && sensors.wouldStillHold(w, positionOf(&t.State)) {
				v.Heard = w
			}
		}
	}
}

// longestGapMs is how long a transponder may take to send again.
func longestGapMs(t *api.Track) int64 {
	if speedOf(&t.State) < underWayMps {
		return restingGapMs
	}
	return 30_000
}

// fellSilent reports whether a vessel's MMSI is no longer broadcast, while a radar or a camera still follows the vessel.
func (s *scene) fellSilent(i int) bool {
	t, v := &s.tracks[i], s.vessels[i]
	switch {
	case v.Foreign, !v.isNamed(), t.MMSI != v.MMSI, t.Flags&api.Coasting != 0:
		return false
	case !s.isSighted(i):
		return false
	}
	if !v.Dark {
		return s.isOnlyRelayed(i)
	}
	return !broadcasts(&s.tracks[s.bearerOf(v.MMSI)])
}

// isOnlyRelayed reports whether the receivers that surely hear for themselves have dropped a vessel under way. One in
// a loop of relays may keep its MMSI for ever, on a radar's track, so that it never turns dark.
func (s *scene) isOnlyRelayed(i int) bool {
	const overdueMs = 80_000 // with the proof, three of a small craft's broadcasts
	last := s.vessels[i].Direct
	if s.timeMs-last.TimeMs <= overdueMs || s.isStopped(i) {
		return false
	}
	// One that has since begun to relay may only have stopped counting.
	return s.sensors.wouldStillHold(last, s.position(i)) && s.sensors.all[last.Site].RelayedMs < last.TimeMs
}

func (v *vessel) isNamed() bool { return v.MMSI != 0 && v.BroadcastMs-v.NamedMs >= steadyMs }
