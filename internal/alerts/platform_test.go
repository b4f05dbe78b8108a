package alerts

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

func TestAPlatformWithoutAnMMSIIsCalledByItsName(t *testing.T) {
	s := newStage(t)
	platform := s.add("P", 0, plane.Vector{}, plane.Vector{})
	platform.Flags, platform.Particulars = 0, &api.Particulars{Name: "RIG A"}
	s.run(1)
	if name := s.memory.Vessels[0].Name(); name != "RIG A" {
		t.Errorf("it is called %q", name)
	}
}
