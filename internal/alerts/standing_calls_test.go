package alerts

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
)

func TestAStatusThatAnEarlierReleaseDidNotKeepIsNoNewsButALaterOneIs(t *testing.T) {
	for _, c := range []struct{ agroundAfterS, alerts int }{{0, 1}, {10, 1}, {70, 2}} {
		s := newStage(t)
		ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
		s.run(5)
		second := s.next()
		second.Calls = []Call{{Caller: calls.Caller{MMSI: ship.MMSI, Site: "ais", Lat: ship.Lat, Lon: ship.Lon}, TimeMs: s.nowMs, Kind: api.DSCCall, Text: "fire"}}
		asEarlier := func(m *Memory) *Memory {
			m, _ = m.Advance(second)
			open := &m.Conditions[0]
			open.Message, open.MessageMs, open.Calls, open.FixMs, open.Alert.Calls = second.Calls[0], s.nowMs, nil, 0, nil
			return m
		}
		s.memory, s.twin = asEarlier(s.memory), asEarlier(s.twin)
		s.run(c.agroundAfterS)
		ship.Status = api.Some[uint8](plane.StatusAground)
		s.run(90)
		all := s.memory.LatestAlerts()
		if len(all) != c.alerts || !slices.Contains(all[len(all)-1].AtLatest().Statuses, api.AgroundCall) {
			t.Errorf("aground %d s after the upgrade, it has the alerts %+v", c.agroundAfterS, all)
		}
	}
}
