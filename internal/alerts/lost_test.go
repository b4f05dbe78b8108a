package alerts

import (
	"testing"

	"coastpic/api"
)

func TestALostVesselStaysFindable(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, vector{}, vector{4, 0})
	ship.Particulars = &api.Particulars{Name: "Grey Heron"}
	s.add("SPRAY", 0, vector{5000, 0}, vector{})
	s.run(5)
	s.rename("A", "B")
	s.run(5)
	lastMs := s.nowMs
	clear(s.tracks)
	s.run(200)
	for _, query := range []string{"", "heron", "235000001", "A", "b"} {
		found := s.twin.SearchLost(query)
		if len(found) != 1 || found[0].ID != "B" || found[0].SeenMs != lastMs || found[0].State != ship.State {
			t.Errorf("%q finds %+v", query, found)
		}
	}
	if identity, _ := s.twin.Identify("A"); identity.Lost == nil {
		t.Errorf("A is %+v", identity)
	}
	if found := s.twin.SearchLost("egret"); len(found) > 0 {
		t.Errorf("found %+v", found)
	}
}

func TestADarkVesselIsLinkedAcrossAShadowOnlyIfThereIsNoDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		newcomers []vector // the velocities with which they appear where it should be
		want      string
	}{
		"the same way":  {[]vector{{5, 0}}, "N"},
		"the other way": {[]vector{{-5, 0}}, "A"},
		"two alike":     {[]vector{{5, 0}, {5, 0.1}}, "A"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 0, vector{}, vector{5, 0})
			s.run(30)
			s.write("A", "no lights")
			delete(s.tracks, "A")
			s.run(90)
			for i, velocity := range c.newcomers {
				s.add("NM"[i:i+1], 0, vector{605, 20}, velocity)
			}
			s.run(20)
			s.expectNote("A", Now, c.want, "no lights")
			if identity, _ := s.memory.Identify("A"); identity.ID != c.want {
				t.Errorf("A is now %s", identity.ID)
			}
		})
	}
}
