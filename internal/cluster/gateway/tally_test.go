package gateway

import (
	"errors"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
)

func TestASiteIsHeardOnlyByAScanThatCounts(t *testing.T) {
	const inside, outside = -0.5, 7
	for name, c := range map[string]struct {
		lons    []float64
		ageMs   int64
		logging error
		refusal string
		records int
	}{
		"empty":             {records: 1},
		"partly invalid":    {lons: []float64{outside, inside}, records: 1},
		"all invalid":       {lons: []float64{outside, outside}, refusal: "invalid: the position"},
		"late":              {lons: []float64{inside}, ageMs: 15_000, refusal: "late", records: 1},
		"empty and late":    {ageMs: 15_000, refusal: "late", records: 1},
		"empty and early":   {ageMs: -6000, refusal: "invalid", records: 1},
		"empty, not logged": {logging: errors.New("no majority"), refusal: "retry: no majority"},
	} {
		logs := &memoryLogs{before: func(*api.Scan) error { return c.logging }}
		g, scan := New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), scanOf("west", c.lons...)
		scan.TimeMs -= c.ageMs
		send(t, g, "west", scan.AppendJSON(nil))
		got := g.Traffic()["west"]
		if heard := got.LastHeardMs != 0; heard != (c.refusal == "") || !strings.HasPrefix(got.LastRefusal, c.refusal) || len(logs.verdicts) != c.records {
			t.Errorf("%s: %d records are logged, and the traffic is %+v", name, len(logs.verdicts), got)
		}
	}
}
