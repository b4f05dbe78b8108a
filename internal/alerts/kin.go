package alerts

import (
	"cmp"
	"sync"

	"coastpic/api"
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
		Lost:      sync.OnceValue(func() []api.Track { return m.lostWithClasses(second) }),
		DistanceM: func(a, b *api.State) float64 { return plane.PositionOf(a).DistanceM(plane.PositionOf(b)) },
	})
}

// lostWithClasses is for a vessel that is classed or listed after it has gone, so that no picture has it with its class.
func (m *Memory) lostWithClasses(second *Second) []api.Track {
	standing, classes := second.Marks.At(m.TimeMs), map[string]api.Class{}
	for _, mark := range standing.Of(api.PutClass) {
		classes[m.Register.Present(mark.Tracks[0].ID)] = mark.Identity
	}
	lists, lost := standing.Of(api.PutList), make([]api.Track, len(m.Lost))
	for i, l := range m.Lost {
		lost[i] = api.Track{ID: l.Vessel.ID, MMSI: l.Vessel.MMSI, Identity: classes[l.Vessel.ID]}
		for _, list := range lists {
			if l.Vessel.MMSI != 0 && list.Lists(l.Vessel.MMSI) {
				lost[i].Identity = cmp.Or(lost[i].Identity, list.List.Identity)
			}
		}
	}
	return lost
}
