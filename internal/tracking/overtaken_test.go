package tracking_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

func shiftedSources(tracks []api.Track) (count int) {
	for _, track := range tracks {
		for _, source := range track.Sources {
			if source.ShiftM != (api.Source{}).ShiftM {
				count++
			}
		}
	}
	return count
}

func TestARadarThatGoesWrongWhileTheFinalsArePutOffIsStillCorrected(t *testing.T) {
	for _, name := range []string{"bearing", "range", "shift"} {
		t.Run(name, func(t *testing.T) {
			s := newWideSurvey(t, 40)
			s.watchDistorted(30, "", "b", "c")
			live, reserve, usual := s.live, s.final, 0
			for range 70 {
				s.watchDistorted(1, name, "b", "c")
				step := tracking.Advance(live, reserve, s.second(s.nowS-1))
				live, usual, s.tracks = step.Memory(), shiftedSources(s.tracks), step.Tracks()
			}
			s.wantCovered()
			if s.wantTracks(len(s.fleet)); usual == 0 || shiftedSources(s.tracks) < usual {
				t.Errorf("%d sources are shifted, and %d with timely finals", shiftedSources(s.tracks), usual)
			}
		})
	}
}
