package radar_test

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/radar"
)

// E-1004: it was reckoned back all the way, though the picture had carried it only a part, and so lay 60 km astern of its fix.
func TestARemoteVesselIsWrittenAsThePictureHasIt(t *testing.T) {
	const timeMs = 1_800_000_000_000 // 08:00
	track := api.Track{ID: "A", Flags: api.Remote, SeenMs: timeMs - 4*3600_000, State: api.State{Lat: 50, Lon: -2, Ve: 7, Cov: [10]float64{0: 1e8, 4: 1e8, 7: 30, 9: 30}}}
	if got := string(radar.AppendTarget(nil, 1, &track, timeMs, false)); !strings.Contains(got, "5000.0000,N,00200.0000,W,A,080000.00,Q") {
		t.Errorf("its target is %s", got)
	}
	if got := string(accuracy.Append(nil, "T1", &track, timeMs)); !strings.Contains(got, ",100000001,0,100000001,") {
		t.Errorf("its accuracy is %s", got)
	}
}
