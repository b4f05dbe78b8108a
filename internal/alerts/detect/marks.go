package detect

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/marks"
)

// detectListed asks for no proof: a track that has a wanted MMSI is worth a look, however young.
func detectListed(s *scene) {
	wanted := slices.DeleteFunc(s.lists, func(m *marks.Mark) bool { return !m.List.Alert })
	if len(wanted) == 0 {
		return
	}
	listOf := func(i int) int {
		return slices.IndexFunc(wanted, func(m *marks.Mark) bool { return m.Lists(s.Glances[i].MMSI) })
	}
	for _, i := range gather(len(s.Glances), func(found []int, i int) []int {
		if listOf(i) >= 0 && s.Tracks[i].PartOf == "" {
			return append(found, i)
		}
		return found
	}) {
		s.hold(conditions.About(api.AlertListed, s.Tracks[i].ID), 0, s.position(i), func() api.Alert {
			return reason(api.Warning, "%s is on the list %s.", s.Vessels[i].Name(), wanted[listOf(i)].List.ID)
		})
	}
}

// enteredApart reports whether one of two tracks is manual. Those are two callers however near, as a boat and its raft are.
func enteredApart(a, b string) bool { return a != b && (marks.IsManual(a) || marks.IsManual(b)) }

// findByManual finds the condition of a manual track that has gone into a host, or has come out of one, however far that moves it.
// A host that still calls keeps it.
func (d *distress) findByManual(track int) (place int, open bool) {
	if track == noTrack {
		return 0, false
	}
	for _, id := range marks.ManualIn(&d.Tracks[track]) {
		if place, open = d.byManual[id]; !open {
			continue
		}
		if other, shown := d.Place(d.conditions.All[place].Subject.Tracks[0]); !shown || other == track || !d.showsACall(other) {
			return place, true
		}
	}
	return 0, false
}

// followManual lets a condition go with the manual tracks on which its caller is heard.
func (d *distress) followManual(place, track int) {
	if track == noTrack {
		return
	}
	c, t := &d.conditions.All[place], &d.Tracks[track]
	if c.Entered = marks.ManualIn(t); c.Entered != nil && c.Subject.Tracks[0] != t.ID {
		d.conditions.Move(place, t.ID)
		d.index(place)
	}
}

// creditOperator rewords an alert whose only call is the distress of a manual track.
func (d *distress) creditOperator(alert *api.Alert, standing []calls.StandingCall, track int) {
	if track == noTrack || len(standing) != 1 || !marks.HasManual(&d.Tracks[track]) {
		return
	}
	if call := standing[0].Call; call.Kind == "" && !call.Status.Given && !calls.AsksForHelp(call.MMSI, call.Status) {
		alert.Caller.Kind, alert.Statuses = api.ManualCall, nil
		alert.Reason = "An operator has entered that " + d.nameOf(call, track) + " is in distress."
	}
}
