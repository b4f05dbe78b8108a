package alerts

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

// Each second brings more callers from one site. Those that call by their status go on doing so.
func TestEachCallerOfAFloodRaisesOneAlertAndEndsNoneFromBefore(t *testing.T) {
	const each, seconds = 6000, 6
	for _, byStatus := range []bool{false, true} {
		s, raised := newStage(t), map[uint32]int{}
		memory := new(Memory)
		for step := range seconds {
			second := s.next()
			second.TimeMs += 1000 * int64(step)
			for k := range each * (step + 1) {
				call := Call{Caller: calls.Caller{MMSI: uint32(235_000_000 + k), Site: "ais", Lat: 50}, TimeMs: second.TimeMs, Kind: api.DSCCall}
				if byStatus {
					call.Kind, call.Label, call.Status = "", fmt.Sprint(k), api.Some[uint8](plane.StatusBeaconActive)
				}
				if byStatus || k >= each*step {
					second.Calls = append(second.Calls, call)
				}
			}
			var changed []api.Alert
			memory, changed = memory.Advance(second)
			for _, a := range changed {
				switch {
				case a.Caller == nil:
				case a.EndedMs == 0:
					raised[a.Caller.MMSI]++
				case a.Caller.MMSI < 235_000_000+conditions.MostConditions:
					t.Fatalf("the flood has ended %+v", a)
				}
			}
		}
		for k := range uint32(each * seconds) {
			if count := raised[235_000_000+k]; count != 1 {
				t.Fatalf("by status: %v. Caller %d has had %d alerts", byStatus, k, count)
			}
		}
		if len(memory.Conditions) > conditions.MostConditions+conditions.MostSurplus+1 {
			t.Errorf("by status: %v. %d conditions are followed", byStatus, len(memory.Conditions))
		}
	}
}
