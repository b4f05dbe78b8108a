package detect

import (
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
)

// A tug or a pilot boat is lost in the echo of a ship up to this far off.
const towM = 150

// confirmedS seconds in which radars agreed with a broadcast show that it was true.
const confirmedS = 15

// enoughRadars, or cameras, in range of a place are unlikely all to be blind there.
const enoughRadars = 4

// detectSpoofs finds broadcasts that are not where their vessels are. The alert is about the MMSI,
// since the tracks that bear a false one come and go.
func detectSpoofs(s *scene) {
	for _, i := range s.concerned[maySpoof] {
		t, v := &s.Tracks[i], s.Vessels[i]
		why, proofMs := s.suspicionOf(i)
		if why == "" {
			continue
		}
		spoof := conditions.Subject{Kind: api.AlertSpoof, Place: calls.FormatMMSI(t.MMSI)}
		if !v.Jump.IsUnexplained(v.Masts, s.TimeMs) { // a jump is known for one only later, and was the cause all along
			s.conditions.Reweigh(spoof, proofMs)
		}
		s.hold(spoof, proofMs, s.position(i), func() api.Alert {
			alert := reason(api.Caution, "%s may be broadcasting a false position or name. %s.", v.Name(), why)
			if alert.Tracks = []string{t.ID}; !s.conditions.Raised(spoof) { // the search is too slow for every second
				alert.Tracks = s.bearers(i)
			}
			return alert
		})
	}
}

func (s *scene) isOpenToSuspicion(i int) bool {
	t, v := &s.Tracks[i], s.Vessels[i]
	if v.Foreign || !plane.Broadcasts(t) || t.Flags&(api.Coasting|api.Distress) != 0 {
		return false
	}
	return t.Flags&api.Disputed != 0 || v.Jump.IsUnexplained(v.Masts, s.TimeMs) || s.hasRival(i)
}

// suspicionOf says what is against a broadcast, if anything, and how long that must last.
func (s *scene) suspicionOf(i int) (why string, proofMs int64) {
	const unseen = "Radars or cameras do not see it where it says that it is"
	t, v := &s.Tracks[i], s.Vessels[i]
	switch displacedM := s.displacedM[t.MMSI]; {
	case !v.IsStray() && v.Jump.IsUnexplained(v.Masts, s.TimeMs):
		return "Its position jumped further than it could have sailed", 15_000 // after its second message
	case !v.IsStray() && s.hasRival(i):
		return "Its MMSI is broadcast from two places at once", 40_000
	case t.Flags&api.Disputed == 0:
		return "", 0
	case displacedM > 0 && (!plane.ComesAlongside(t) || displacedM > towM+float64(plane.LengthM(t)/2)) && s.TimeMs-v.SeenMs <= fleet.LongestGapMs(t)+fleet.SlowLinkMs:
		return fmt.Sprintf("It says that it is %.0f m from where radars, cameras or its earlier course put it", 50*math.Round(displacedM/50)), 45_000
	case s.TimeMs-v.SeenMs > fleet.FreshMs:
		return "", 0
	case t.Flags&api.Unconfirmed == 0 && s.sensors.Overrule(t) && !plane.ComesAlongside(t):
		return "Radars or cameras put it somewhere else than it says", 400_000
	case t.Flags&api.Unconfirmed == 0, s.mayBeHidden(i):
		return "For many minutes no echo has plainly been its own", 900_000
	case plane.ComesAlongside(t), s.sensors.Covering(s.position(i), coast.Radar) < enoughRadars: // a tug is lost in a ship's echo for minutes on end
		return unseen, 400_000
	case s.isStopped(i), v.ConfirmedS >= confirmedS: // it is more likely hidden, by a quay or a larger hull
		return unseen, 150_000
	}
	return unseen, 60_000
}

// mayBeHidden reports whether a broadcast lies so near a vessel that is seen that radars may take the two for one.
// If the other is its own echo, the lie is a small one.
func (s *scene) mayBeHidden(i int) bool {
	gapM := 120.0
	if s.isStopped(i) { // it has no wake, and its fix does not trail
		gapM = 80
	}
	for j := range s.Grid.Near(s.position(i), gapM+plane.LongestM/2) {
		// Two false broadcasts must not excuse each other.
		if other := &s.Tracks[j]; j != i && !s.isDoubtful(j) && other.Flags&(api.Unconfirmed|api.Coasting) == 0 && plane.OffHullM(other, s.position(i)) <= gapM {
			return true
		}
	}
	return false
}

// hasRival reports whether another track, which is still reported, broadcasts the same MMSI.
func (s *scene) hasRival(i int) bool {
	if s.HasNamesake != nil && s.HasNamesake(&s.Tracks[i]) {
		return true
	}
	other := s.BearerOf(s.Tracks[i].MMSI)
	if other == i || !s.isSighted(i) && !s.isSighted(other) && fleet.ShareAWake(&s.Vessels[i].Fix, &s.Vessels[other].Fix) {
		return false
	}
	return s.Tracks[other].Flags&(api.MMSIConflict|api.Coasting) == api.MMSIConflict && !s.Vessels[other].IsStray()
}

// bearers returns a track's id, and those of a few others whose vessels have had its MMSI.
func (s *scene) bearers(i int) []string {
	const most = 4
	ids := []string{s.Tracks[i].ID}
	for _, j := range s.Awake() { // one that dozes broadcasts its own
		if j != i && s.Vessels[j].MMSI == s.Tracks[i].MMSI && len(ids) < most {
			ids = append(ids, s.Vessels[j].ID)
		}
	}
	return ids
}
