package load

import (
	"testing"

	"coastpic/api"
)

func TestAWitnessIsToldOfAMovingRadarsReportsAsTheyAreLogged(t *testing.T) {
	sent := &api.Scan{Origin: &api.Origin{Lat: 50}, Tracks: make([]api.Report, 1)}
	sent.Tracks[0].Lat, sent.Tracks[0].Cov = 50.1, [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}
	logged := asLogged(sent)
	if logged.Tracks[0].Cov[0] <= 100 || sent.Tracks[0].Cov[0] != 100 {
		t.Errorf("%v was sent, and the witness is told of %v", sent.Tracks[0].Cov, logged.Tracks[0].Cov)
	}
	if again := asLogged(logged); again.Tracks[0].Cov != logged.Tracks[0].Cov {
		t.Errorf("sent again, it is widened again, to %v", again.Tracks[0].Cov)
	}
}
