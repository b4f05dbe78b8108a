package alerts

import (
	"testing"

	"coastpic/api"
)

func TestAPlatformWithoutAnMMSIIsCalledByItsName(t *testing.T) {
	s := newStage(t)
	platform := s.add("P", 0, vector{}, vector{})
	platform.Flags, platform.Particulars = 0, &api.Particulars{Name: "RIG A"}
	s.run(1)
	if name := s.memory.Vessels[0].name(); name != "RIG A" {
		t.Errorf("it is called %q", name)
	}
}
