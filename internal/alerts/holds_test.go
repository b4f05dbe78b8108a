package alerts

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// T-971: each of these guesses silenced the loss of a boat that had sunk.
func TestAVesselThatNoFirmTrackAccountsForRaisesACaution(t *testing.T) {
	blur := func(t *api.Track) { t.Cov[0], t.Cov[4], t.Sources = 160_000, 160_000, t.Sources[:1] }
	endInB := func(s *stage) {
		delete(s.tracks, "A")
		s.tracks["B"].Was = []string{"A"}
	}
	switchOff := func(offCourseM float64) func(*stage, *api.Track) {
		return func(s *stage, t *api.Track) {
			t.Flags, t.Sources = api.Dark, t.Sources[:2]
			sharp := *t
			blur(t)
			s.run(20)
			t.Cov, t.Sources, t.Lat = sharp.Cov, sharp.Sources, plane.PositionOf(&t.State).Moved(plane.Vector{North: offCourseM}).Lat
		}
	}
	for name, c := range map[string]struct {
		mmsi   uint32
		northM float64 // of its neighbour
		change func(*stage, *api.Track)
		want   int
	}{
		"its id ends in a neighbour": {0, 200, func(s *stage, _ *api.Track) { endInB(s) }, 1},
		"its id lives on clutter":    {0, 900, func(_ *stage, t *api.Track) { blur(t) }, 1},
		"its name goes to a neighbour": {235000001, 200, func(s *stage, _ *api.Track) {
			endInB(s)
			s.tracks["B"].MMSI = 235000001
		}, 1},
		"it was a double": {0, 10, func(s *stage, _ *api.Track) { endInB(s) }, 0},
		"it is held again": {0, 900, func(s *stage, t *api.Track) {
			sharp := *t
			blur(t)
			s.run(50)
			t.Cov, t.Sources = sharp.Cov, sharp.Sources
		}, 0},
		"it is held again, switched off": {235000001, 900, switchOff(0), 0}, // T-2422
		"its name goes to a new echo":    {235000001, 900, switchOff(400), 1},
		"its better radar has died": {0, 900, func(s *stage, t *api.Track) {
			blur(t)
			s.silent["radar-2"] = true
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			boat := s.add("A", c.mmsi, plane.Vector{}, plane.Vector{East: 3})
			s.add("B", 0, plane.Vector{North: c.northM}, plane.Vector{East: 3})
			s.run(100)
			c.change(s, boat)
			s.run(110)
			if count := countOf(s, api.AlertLost); count != c.want {
				t.Fatalf("the alerts are %+v", s.memory.Alerts(Now))
			}
			for _, a := range s.memory.Alerts(Now) {
				if a.Kind == api.AlertLost && (a.Rank != api.Caution || a.Tracks[0] != "A" || a.EndedMs != 0) {
					t.Errorf("its alert is %+v", a)
				}
			}
		})
	}
}
