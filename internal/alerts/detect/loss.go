package detect

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
)

// chanceMs after a loss is due, the place where the vessel vanished says little.
const chanceMs = 10_000

// reckonedMs is how long a receiver may go on reporting a vessel without saying that its fix is old.
const reckonedMs = 100_000

// detectLosses finds vessels that are no longer measured, though sensors that held them well still work.
func detectLosses(s *scene) {
	for _, i := range s.concerned[mayBeLost] {
		if v := s.Vessels[i]; (!v.Foreign || v.IsSought()) && s.checkLoss(v, calls.Now) { // a receiver may reckon on for minutes
			s.Edit(i).Seek()
		}
	}
	for _, l := range slices.Backward(s.Lost) {
		if s.TimeMs-l.LostMs > fleet.SearchMs {
			break
		}
		if l.ReturnedAs == "" {
			s.checkLoss(&l.Vessel, l.LostMs)
		}
	}
	kept := s.Slips[:0]
	for _, slip := range s.Slips {
		if s.checkSlip(&slip) {
			kept = append(kept, slip)
		}
	}
	s.Slips = kept
}

// checkSlip raises a caution for a vessel that nothing accounts for, though only a guess has kept it from being lost. It reports whether
// the vessel is still sought.
func (s *scene) checkSlip(slip *fleet.Slip) bool {
	h := &slip.Hold
	unheldMs := s.TimeMs - h.SeenMs
	switch {
	case s.conditions.Raised(conditions.About(api.AlertLost, slip.ID)):
		return false
	case unheldMs < fleet.UnaccountedMs:
		return true
	case !slip.Raised && h.Velocity.Length() <= plane.UnderWayMps && (slip.Moored || s.isAmongBerths(h.At, -1)):
		return false
	}
	slip.Raised = true
	// Its id is its place, since a subject's track follows the id into whatever track that ends in.
	s.holdHere(conditions.Subject{Kind: api.AlertLost, Place: slip.ID}, 0, h.At, func() api.Alert {
		alert := reason(api.Caution, "%s was last held firmly %d s ago, and no track has surely been it since. It has sunk, is poorly seen, or lies in a neighbour's echo.",
			slip.Name, unheldMs/1000)
		alert.Tracks = []string{slip.ID}
		return alert
	})
	return true
}

// isOverdue leaves out a ship that no radar or camera has had, unless it has an alert: isMissed would never hold.
func (s *scene) isOverdue(i int) bool {
	v := s.Vessels[i]
	if v.Faded == nil && s.TimeMs-v.SeenMs < fleet.OverdueMs {
		return false
	}
	onlyHeard := v.IsNamed() && v.SeenMs-v.BroadcastMs <= reckonedMs && v.SeenMs-v.Sighted.TimeMs > reckonedMs
	return v.Faded != nil || !onlyHeard || s.conditions.Raised(conditions.About(api.AlertLost, v.ID))
}

// reportForgotten raises an alert, at the first site, while there is no room for more missing vessels.
func (s *scene) reportForgotten(count int) {
	if count == 0 || len(s.sensors.Sites) == 0 {
		return
	}
	s.conditions.Hold(conditions.Subject{Kind: api.AlertLost, Place: conditions.Overflow}, "", 0, func() api.Alert {
		alert := reason(api.Warning, "Too many vessels are missing to remember them all, so some will come back under new ids, or without what stood against them. If a site is inventing vessels, quarantine it.")
		alert.Lat, alert.Lon = s.sensors.Sites[0].Lat, s.sensors.Sites[0].Lon
		return alert
	})
}

// checkLoss takes a vessel, and when it left the picture. It reports whether the vessel is missed.
func (s *scene) checkLoss(v *fleet.Vessel, lostMs int64) bool {
	loss := conditions.About(api.AlertLost, v.ID)
	v = v.AsLastSure()
	unseenMs, dueMs := s.TimeMs-v.SeenMs, int64(fleet.OverdueMs)
	if v.Resting { // while a receiver holds it, it may only be between two broadcasts
		dueMs = max(dueMs, min(lostMs-v.SeenMs, fleet.RestingGapMs+fleet.OverdueMs))
	}
	if unseenMs < dueMs || unseenMs > fleet.SearchMs || v.Piece {
		return false
	}
	if !s.conditions.Raised(loss) && (v.AbroadMs > v.SeenMs || !s.isMissed(v, dueMs)) {
		return false
	}
	s.holdHere(loss, 0, plane.PositionOf(&v.Fix), func() api.Alert {
		if lostMs == calls.Now {
			return reason(api.Warning, "%s was last measured %d s ago, as far as can be proved, though its track is still shown. It has sunk, has switched off or is poorly seen.",
				v.Name(), unseenMs/1000)
		}
		if s.conditions.Raised(loss) {
			return reason(api.Warning, "%s was last measured %d s ago, and has not been found.", v.Name(), unseenMs/1000)
		}
		return reason(api.Warning, "%s was last measured %d s ago, well within the range of %s, which still works.",
			v.Name(), unseenMs/1000, s.sensors.NameOf(v.Sighted, v.Expected(s.TimeMs)))
	})
	return true
}

// missedAtMs is when the silence of a witness's sites about a vessel first counts. A site whose break took that chance
// has another, once it has worked for as long again, unless the break began before brokeFromMs.
func (s *scene) missedAtMs(v *fleet.Vessel, w fleet.Witness, dueMs, brokeFromMs int64) int64 {
	atMs := int64(math.MaxInt64)
	for _, site := range s.sensors.Lookouts(w, v.Expected(s.TimeMs)) {
		if site.WorkingMs <= w.TimeMs {
			return v.SeenMs + dueMs
		}
		if brokeFromMs <= site.BrokeMs && site.BrokeMs <= v.SeenMs+dueMs {
			atMs = min(atMs, site.WorkingMs+dueMs)
		}
	}
	return atMs
}

// isMissed reports whether a vessel's absence has just become due, and has no everyday cause. One sensor alone loses
// vessels all the time, to shadows and to chance, so two must have lost it together.
func (s *scene) isMissed(v *fleet.Vessel, dueMs int64) bool {
	at := v.Expected(s.TimeMs)
	isNow := func(atMs int64) bool { return atMs <= s.TimeMs && s.TimeMs-max(atMs, v.PartedMs) <= chanceMs }
	if (v.IsNamed() || v.CameNamed) && v.SeenMs-v.BroadcastMs <= reckonedMs && v.Heard.TimeMs != 0 {
		if !isNow(max(s.missedAtMs(v, v.Sighted, dueMs, 0), s.missedAtMs(v, v.Heard, dueMs, 0))) {
			return false
		}
		// At a berth, a vessel is out of the radar's sight and may switch off.
		berthed := plane.SpeedOf(&v.Fix) <= plane.StoppedMps && (v.Moored || s.isAmongBerths(at, -1))
		return !berthed && v.SeenMs-v.Sighted.TimeMs <= reckonedMs
	}
	// A dark vessel that only went with its sites has most likely come back with them, unrecognised.
	const someScansMs = 8000
	if !isNow(s.missedAtMs(v, v.Sighted, dueMs, v.SeenMs+someScansMs)) {
		return false
	}
	// What only a few of the sites in range ever saw was most likely a false echo, passed from one to another.
	enough := min(max(s.sensors.Covering(at, coast.Radar), 2), enoughRadars)
	return (v.CameOver || v.SeenMs-v.BornMs >= fleet.FollowedMs) && v.Masts >= enough && !s.HasStandIn(v, v.ID) && !s.hasTurnedAway(v)
}

// hasTurnedAway reports whether a fast craft's trackers have only lost it in a turn. They then carry its track straight on for
// a while, and meanwhile begin another beside it, which is as fast.
func (s *scene) hasTurnedAway(v *fleet.Vessel) bool {
	const carriedOnMs, besideM = 20_000, 300
	if plane.SpeedOf(&v.Fix) < fleet.FastMps {
		return false
	}
	for _, i := range s.Awake() { // a dark vessel never dozes
		other := s.Vessels[i]
		meanwhile := v.SeenMs-carriedOnMs <= other.BornMs && other.BornMs <= v.SeenMs
		if meanwhile && other.Dark && !marks.IsManual(other.ID) && plane.SpeedOf(&other.Fix) >= fleet.FastMps && other.Origin.DistanceM(v.Expected(other.BornMs)) <= besideM {
			return true
		}
	}
	return false
}
