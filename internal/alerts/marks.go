package alerts

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/marks"
)

// detectListed asks for no proof: a track that has a wanted MMSI is worth a look, however young.
func detectListed(s *scene) {
	wanted := slices.DeleteFunc(s.lists, func(m *marks.Mark) bool { return !m.List.Alert })
	if len(wanted) == 0 {
		return
	}
	listOf := func(i int) int {
		return slices.IndexFunc(wanted, func(m *marks.Mark) bool { return m.Lists(s.glances[i].mmsi) })
	}
	for _, i := range gather(len(s.glances), func(found []int, i int) []int {
		if listOf(i) >= 0 && s.tracks[i].PartOf == "" {
			return append(found, i)
		}
		return found
	}) {
		s.hold(about(api.AlertListed, s.tracks[i].ID), 0, s.position(i), func() api.Alert {
			return reason(api.Warning, "%s is on the list %s.", s.vessels[i].name(), wanted[listOf(i)].List.ID)
		})
	}
}

// enteredApart reports whether one of two tracks is manual. Those are two callers however near, as a boat and its raft are.
func enteredApart(a, b string) bool { return a != b && (marks.IsManual(a) || marks.IsManual(b)) }

// areEnteredApart is the same for two alerts.
func areEnteredApart(a, b *api.Alert) bool {
	manual := a.Caller.Kind == api.ManualCall || b.Caller.Kind == api.ManualCall
	return manual && !slices.Equal(a.Tracks, b.Tracks) && !slices.Equal(a.AtLatest().Tracks, b.AtLatest().Tracks)
}

// creditOperator rewords an alert whose only call is the distress of a manual track.
func (d *distress) creditOperator(alert *api.Alert, calls []standingCall, track int) {
	if track == noTrack || len(calls) != 1 || !marks.HasManual(&d.tracks[track]) {
		return
	}
	if call := calls[0].Call; call.Kind == "" && !call.Status.Given && !asksForHelp(call.MMSI, call.Status) {
		alert.Caller.Kind, alert.Statuses = api.ManualCall, nil
		alert.Reason = "An operator has entered that " + d.nameOf(call, track) + " is in distress."
	}
}

// settleMarks has a book that is not yet shared keep the acts that the marks keep. Of a list that they have dropped, it keeps no members.
func (b *Book) settleMarks(all marks.Marks) {
	kept := all.ByID()
	for i := range b.Entries {
		e := &b.Entries[i]
		if !slices.Contains(marks.Kinds, e.Kind) {
			continue
		}
		mark := kept[e.ID]
		if e.Marked, e.Irreversible = mark != nil, mark == nil || mark.Settled; mark == nil {
			e.Act = marks.Emptied(e.Act)
		}
	}
}

// EachVessel visits those that are shown and those that are lost, with the last MMSI that each broadcast and its last measured state.
func (m *Memory) EachVessel(visit func(id string, mmsi uint32, fix *api.State)) {
	for i := range m.Vessels {
		visit(m.Vessels[i].ID, m.Vessels[i].MMSI, &m.Vessels[i].Fix)
	}
	for _, l := range m.Lost {
		visit(l.Vessel.ID, l.Vessel.MMSI, &l.Vessel.Fix)
	}
}
