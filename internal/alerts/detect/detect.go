package detect

import (
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
)

// Run has every detector say which conditions hold in a second. It takes the calls that the book has no room for,
// and the flood of calls as the last step left it. It returns that flood, brought up to date.
func Run(
	held *conditions.Conditions, f *fleet.Fleet, sensors *fleet.Sensors, b *book.Book, unlisted []*api.Alert, flood Flood, second *fleet.Second,
) Flood {
	s := newScene(f, sensors, b.Zones(calls.Now), second.Belief)
	s.calls, s.waters, s.inherited, s.displacedM = second.Calls, second.Within, second.Inherited, second.DisplacedM
	s.unlisted, s.acknowledged = unlisted, sync.OnceValue(func() map[string]*api.Signature { return b.Acknowledgements(calls.Now) })
	s.lists = second.Marks.At(second.TimeMs).Of(api.PutList)
	s.conditions = held
	s.conditions.Sector, s.merged, s.flood = second.Sector, second.Merged, flood
	s.screen()
	s.crowds, s.crowdOf = s.findCrowds()
	s.reportForgotten(second.Forgotten + f.Forgotten)
	for _, detect := range detectors {
		detect(s)
	}
	return s.flood
}

var detectors = []func(*scene){
	detectDistress, detectFolds, detectCollisions, detectEntries, detectSwitchOffs, detectSpoofs,
	detectRendezvous, detectDragging, detectLosses, detectBlindness, detectListed, detectOverflows,
}

// detectOverflows comes after the other detectors, so that none of their limits is reached in silence.
func detectOverflows(s *scene) {
	for _, kind := range api.AlertKinds {
		if at, overlooked := s.conditions.Overlooked[kind]; overlooked {
			s.conditions.Hold(conditions.Subject{Kind: kind, Place: conditions.Overflow}, "", 0, func() api.Alert {
				alert := reason(api.Warning, "There is too much here to follow, so some %s alerts may be missing. If a site is flooding, quarantine it.", kind)
				alert.Lat, alert.Lon = at.Lat, at.Lon
				return alert
			})
		}
	}
}
