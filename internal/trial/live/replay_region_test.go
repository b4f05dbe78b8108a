package live_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

func TestAReplayKeepsAVesselInTheRegionThatShowedIt(t *testing.T) {
	t.Parallel()
	c, timeMs := rig.Start(t, sound, 1), thisSecondMs()
	for second := int64(-5); second <= 0; second++ { // it lies 2 mm west of the seam
		post(t, c.Client(c.SiteTokens["west"], 0), &api.Scan{Site: "west", TimeMs: timeMs + 1000*second, Tracks: []api.Report{{
			Label: "1", Existence: 0.99, State: api.State{Lat: 50.25, Lon: -3e-8, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 4, 0, 4}},
		}}})
	}
	final(t, c, 0, "r01", timeMs)
	path := fmt.Sprintf("/v1/view/%d?regions=r01", timeMs)
	live := c.Get(0, path)
	awaitSealedStretch(t, c, 0)
	c.Kill(0)
	c.Restart(0)
	c.AwaitReady(0)
	if replay := c.Get(0, path); len(replay) != len(live) {
		t.Fatalf("the final of r01 had %d bytes, and its replay has %d", len(live), len(replay))
	}
}
