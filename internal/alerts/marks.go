package alerts

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/marks"
)

// detectListed asks for no proof: a track that has a wanted MMSI is worth a look, however young.
func detectListed(s *scene) {
	wanted := slices.DeleteFunc(s.lists, func(m *marks.Mark) bool { return !m.List.Alert })
	for i := 0; i < len(s.tracks) && len(wanted) > 0; i++ {
		t := &s.tracks[i]
		if k := slices.IndexFunc(wanted, func(m *marks.Mark) bool { return m.Lists(t.MMSI) }); k >= 0 && t.PartOf == "" {
			s.hold(about(api.AlertListed, t.ID), 0, s.position(i), func() api.Alert {
				return reason(api.Warning, "%s is on the list %s.", s.vessels[i].name(), wanted[k].List.ID)
			})
		}
	}
}

// enteredApart reports whether two ids are of different manual tracks. Those are two vessels however near, as a boat and its raft are.
func enteredApart(a, b string) bool { return a != b && marks.IsManual(a) && marks.IsManual(b) }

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
