package bubble_test

import (
	"context"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

var bay = coast.Coast{
	Name: "bay", Bounds: coast.Bounds{West: -1.7, South: 50.5, East: -0.8, North: 51},
	Sites: []coast.Site{{ID: "ais", Kind: coast.AIS, Lat: 50.77, Lon: -1.3, RangeM: 30_000}},
}

// post sends one report until it has a verdict.
func post(t *testing.T, c *bubble.Cluster, timeMs int64) *api.Acknowledgement {
	t.Helper()
	report := api.Report{Label: "1", Existence: 0.98}
	report.Lat, report.Lon, report.Cov = 50.7, -1.3, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ack, err := c.Client(c.SiteTokens["ais"]).Post(ctx, &api.Scan{Site: "ais", TimeMs: timeMs, Tracks: []api.Report{report}})
	if err != nil {
		t.Fatal(err)
	}
	return ack
}

func TestAReportOutlastsAPowerCutOnAllNodesAsItIsAcknowledged(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		timeMs := time.Now().UnixMilli()
		first := post(t, c, timeMs)
		for _, m := range c.Machines {
			m.CutPower()
		}
		time.Sleep(3 * time.Second)
		for _, m := range c.Machines {
			m.Start()
		}
		if again := post(t, c, timeMs); first.Counts.Accepted != 1 || again.Counts.Duplicate != 1 {
			t.Errorf("it was answered with %+v, and its repeat with %+v", first, again)
		}
	})
}
