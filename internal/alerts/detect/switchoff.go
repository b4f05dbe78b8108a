package detect

import (
	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// detectSwitchOffs finds vessels that fell silent although a working receiver should hear them.
// The tracker calls a vessel dark once its broadcast is overdue, and leaves it its MMSI.
func detectSwitchOffs(s *scene) {
	for _, i := range s.concerned[maySwitchOff] {
		v := s.Vessels[i]
		silence := conditions.Subject{Kind: api.AlertAISOff, Place: calls.FormatMMSI(v.MMSI)}
		if v.SwitchedOff = v.SwitchedOff || s.conditions.Raised(silence); !v.SwitchedOff && !v.CameDark && !s.wouldBeHeard(i) {
			continue
		}
		if !v.SwitchedOff && s.TimeMs < v.ExcusedUntilMs {
			continue
		}
		proofMs := int64(20_000)
		// A small craft at rest broadcasts every three minutes, and one in a crowd must wait for a free slot. A receiver may drop it meanwhile.
		if (s.isStopped(i) || s.crowdOf[i] != nil) && !s.Tracks[i].Status.Given {
			proofMs = 130_000
		}
		s.hold(silence, proofMs, s.position(i), func() api.Alert {
			where := "before it entered this sector"
			if !v.CameDark {
				where = "within the range of " + s.sensors.NameOf(v.Heard, s.position(i))
			}
			alert := reason(api.Caution, "%s has stopped broadcasting, %s. %s still follows it.", v.Name(), where, s.sensors.Sites[v.Sighted.Site].ID)
			if s.conditions.Raised(silence) {
				alert.Reason = v.Name() + " has stopped broadcasting, and is still followed by radar or camera."
			}
			alert.Tracks = []string{v.ID}
			return alert
		})
	}
}

// wouldBeHeard reports whether one of a vessel's last receivers has worked ever since, or else for long enough to hear it again.
func (s *scene) wouldBeHeard(i int) bool {
	last := s.Vessels[i].Heard
	if last.TimeMs != 0 {
		last.TimeMs = max(last.TimeMs, s.TimeMs-fleet.LongestGapMs(&s.Tracks[i]))
	}
	return s.sensors.WouldStillHold(last, s.position(i))
}

// fellSilent reports whether a vessel's MMSI is no longer broadcast, while a radar or a camera still follows the vessel.
func (s *scene) fellSilent(i int) bool {
	t, v := &s.Tracks[i], s.Vessels[i]
	switch {
	case v.Foreign, !v.IsNamed(), t.MMSI != v.MMSI, t.Flags&api.Coasting != 0:
		return false
	case !s.isSighted(i):
		return false
	}
	if !v.Dark {
		return s.isOnlyRelayed(i)
	}
	return !plane.Broadcasts(&s.Tracks[s.BearerOf(v.MMSI)])
}

// isOnlyRelayed reports whether the receivers that surely hear for themselves have dropped a vessel under way. One in
// a loop of relays may keep its MMSI for ever, on a radar's track, so that it never turns dark.
func (s *scene) isOnlyRelayed(i int) bool {
	const overdueMs = 80_000 // with the proof, three of a small craft's broadcasts
	last := s.Vessels[i].Direct
	if s.TimeMs-last.TimeMs <= overdueMs || s.isStopped(i) {
		return false
	}
	// One that has since begun to relay may only have stopped counting.
	return s.sensors.WouldStillHold(last, s.position(i)) && s.sensors.All[last.Site].RelayedMs < last.TimeMs
}
