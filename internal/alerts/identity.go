package alerts

import "coastpic/api"

// steadyMs is how long a vessel must have broadcast an MMSI for its silence to mean something.
const steadyMs = 10_000

// fellSilent reports whether a vessel that used to broadcast no longer does, while a radar or a
// camera still follows it.
func (s *scene) fellSilent(i int) bool {
	v := &s.vessels[i]
	if !v.Dark || v.MMSI == 0 || v.BroadcastMs-v.NamedMs < steadyMs {
		return false
	}
	return s.tracks[i].Flags&api.Coasting == 0 && s.timeMs-v.Sighted.TimeMs <= currentMs
}

// broadcaster returns the track on which an MMSI is broadcast.
func (s *scene) broadcaster(mmsi uint32) (place int, found bool) {
	place, found = s.byMMSI[mmsi]
	return place, found && broadcasts(&s.tracks[place])
}

// detectSwitchOffs finds vessels that fell silent although a working receiver should hear them.
func detectSwitchOffs(s *scene) {
	for i := range s.vessels {
		v := &s.vessels[i]
		if !s.fellSilent(i) {
			continue
		}
		if _, elsewhere := s.broadcaster(v.MMSI); elsewhere {
			continue
		}
		silence := about(api.AlertAISOff, v.ID)
		if !s.conditions.raised(silence) && !s.sensors.wouldStillHold(v.Heard) {
			continue
		}
		s.hold(silence, s.position(i), func() api.Alert {
			return reason(api.Caution, "%s has stopped broadcasting, within the range of %s. %s still follows it.",
				v.name(), s.sensors.sites[v.Heard.Site].ID, s.sensors.sites[v.Sighted.Site].ID)
		})
	}
}

// detectSpoofs finds broadcasts that are not where their vessels are. The tracker weighs the
// evidence, and says so in its flags.
func detectSpoofs(s *scene) {
	for i := range s.tracks {
		t, v := &s.tracks[i], &s.vessels[i]
		why := ""
		switch {
		case !broadcasts(t), t.Flags&api.Coasting != 0:
			continue
		case t.Flags&api.MMSIConflict != 0:
			why = "Its MMSI is broadcast from two places at once"
		case t.Flags&api.Disputed != 0:
			why = "Radars or cameras do not see it where it says that it is"
		default:
			continue
		}
		s.hold(about(api.AlertSpoof, t.ID), s.position(i), func() api.Alert {
			return reason(api.Caution, "%s may be broadcasting a false position or name. %s.", v.name(), why)
		})
	}
}
