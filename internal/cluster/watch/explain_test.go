package watch

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"coastpic/api"
)

func TestAnExplanationLacksAnInputOnlyIfItsReportIsNotKept(t *testing.T) {
	for name, test := range map[string]struct {
		history        error
		status, inputs int
	}{
		"history has it":   {nil, http.StatusOK, 2},
		"it is not kept":   {ErrNotKept, http.StatusOK, 1},
		"history is busy":  {ErrBusy, http.StatusServiceUnavailable, 0},
		"history is stuck": {context.DeadlineExceeded, http.StatusServiceUnavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var c *testCluster
			c = startCluster(t, func(_ context.Context, region int, _ int64, revision int) (Cut, error) {
				return c.cutOf(region, 0, revision, func() {}), test.history
			})
			c.tracks = func(region int) []api.Track {
				tracks := grid(c.layout.Regions[region], 1)
				tracks[0].Sources = append(tracks[0].Sources, api.Source{Site: "b", Label: "old", TimeMs: firstMs - 5000})
				return tracks
			}
			c.publish(c.replicas(), 0, 0)
			for _, n := range c.replicas() { // the first cut is let go, and the newest step has only one of its two reports
				cuts := c.cutsOf(5, 0, func() {})
				report := cuts[west].Report
				cuts[west].Report = func(s api.Source) (api.Report, bool) {
					r, _ := report(s)
					return r, s.Label != "old"
				}
				n.Publish(cuts)
				first, _ := n.sectorOf(west).window.find(stamp(versionOf(0, 0)), west)
				eventually(c, "the cut to be let go", func() bool { return first.heldCut() == nil })
			}
			var e api.Explanation
			check(t, json.Unmarshal(c.get(test.status, c.nodes[3].url+picturePath(0)+"/tracks/010000?revision=0"), &e))
			if len(e.Inputs) != test.inputs {
				t.Errorf("it has %d inputs, want %d", len(e.Inputs), test.inputs)
			}
		})
	}
}
