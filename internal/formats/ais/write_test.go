package ais

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix/fixtest"
)

func TestAMeasurementIsSentOnceForItsOwnSecondAndNoMoreCertain(t *testing.T) {
	var w Writer
	// Reckoned back by 2 s, this covariance alone would be within 10 m.
	track := &api.Track{MMSI: 235000001, SeenMs: fixMs, State: api.State{Lat: 50, Vn: 5, Cov: [10]float64{0: 20, 2: 3, 4: 20, 6: 3, 7: 1, 9: 1}}}
	for _, want := range []position{{second: 20, lat: 50 - 10/111_229.0}, {second: byDeadReckoning, lat: 50}} {
		message, _ := unarmour(strings.Split(string(w.AppendPosition(nil, track, fixMs+2000)), ",")[5], 0)
		got, _ := message.position()
		if fixtest.Near(t, "the latitude", got.lat, want.lat, 2e-6); got.second != want.second || got.accurate {
			t.Errorf("it is sent as %+v", got)
		}
	}
}
