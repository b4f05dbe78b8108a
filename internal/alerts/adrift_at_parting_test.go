package alerts

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// A ship stops dead and loses its positioning. Its echo keeps the id, and its broadcast is reckoned on under a new one.
func TestAShipThatLosesCommandAsItsBroadcastLeavesItsEchoRaisesAnAlert(t *testing.T) {
	for _, statusAfterS := range []int{2, 0} {
		s := newStage(t)
		s.add("ECHO", 235_000_001, plane.Vector{East: -240, North: 0}, plane.Vector{East: 6, North: 0}).Status = api.Some[uint8](0)
		s.run(40)
		s.add("ECHO", 0, plane.Vector{}, plane.Vector{})
		broadcast := s.add("BROADCAST", 235_000_001, plane.Vector{}, plane.Vector{East: 6, North: 0})
		broadcast.Sources, broadcast.Flags, broadcast.Status = broadcast.Sources[2:], api.Unconfirmed, api.Some[uint8](0)
		s.run(statusAfterS)
		broadcast.Status = api.Some[uint8](plane.StatusNotUnderCommand)
		s.run(3)
		t.Logf("the status comes %d s after they part", statusAfterS)
		s.expect("distress [BROADCAST]")
	}
}
