package alerts

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/kin"
)

// kinAfter returns the record of linked ids after the step that has made the memory.
func (m *Memory) kinAfter(before *Memory, second *Second) kin.Record {
	if len(second.Marks) == 0 && len(before.Kin.Links) == 0 {
		return before.Kin
	}
	return before.Kin.After(kin.Second{
		TimeMs: m.TimeMs, BeforeMs: before.TimeMs, Tracks: second.Tracks, Register: m.Register, Acted: len(second.Acts) > 0,
		Lost:  func(sinceMs int64) []api.Track { return m.lostWithClasses(before, second, sinceMs) },
		IsNew: func(id string) bool { _, known := fleet.PlaceOf(before.Vessels, id); return !known },
		FirstSeenMs: func(id string) int64 {
			if i, followed := fleet.PlaceOf(m.Vessels, id); followed {
				return m.Vessels[i].FirstSeenMs
			}
			return m.TimeMs
		},
		DistanceM: func(a, b *api.State) float64 { return plane.PositionOf(a).DistanceM(plane.PositionOf(b)) },
	})
}

// lostWithClasses goes by the marks, since a vessel may be classed or listed after it has gone, and by the class that it was shown with.
func (m *Memory) lostWithClasses(before *Memory, second *Second, sinceMs int64) (lost []api.Track) {
	standing, classes := second.Marks.At(m.TimeMs), map[string]api.Class{}
	for _, mark := range standing.Of(api.PutClass) {
		classes[m.Register.Present(mark.Tracks[0].ID)] = mark.Identity
	}
	lists := standing.Of(api.PutList)
	for _, l := range m.Lost {
		if l.LostMs < sinceMs {
			continue
		}
		v := &l.Vessel
		t := api.Track{ID: v.ID, State: v.Fix, SeenMs: v.SeenMs, MMSI: v.MMSI, Identity: classes[v.ID]}
		for _, list := range lists {
			if v.MMSI != 0 && list.Lists(v.MMSI) {
				t.Identity = cmp.Or(t.Identity, list.List.Identity)
			}
		}
		for _, link := range before.Kin.LinksOf(v.ID) {
			if link.Of == "" && link.ApartMs == 0 {
				t.Identity = cmp.Or(t.Identity, link.Class)
			}
		}
		lost = append(lost, t)
	}
	return lost
}
