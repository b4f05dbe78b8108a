package gateway

import (
	"errors"
	"net/http"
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

func TestASiteIsUntimedWhileItsNewestScanSaysSo(t *testing.T) {
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	for _, c := range []struct {
		ageMs         int64
		untimed, want bool
	}{{2000, true, true}, {60_000, false, true}, {0, false, false}} {
		scan := scanOf("west", -0.5)
		scan.TimeMs, scan.Untimed = scan.TimeMs-c.ageMs, c.untimed
		if send(t, g, "west", scan.AppendJSON(nil)); g.Traffic()["west"].Untimed != c.want {
			t.Errorf("after %+v, it is not", c)
		}
	}
}

func TestAnEmptyScanThatIsNotLoggedSendsItsSiteToAnotherNode(t *testing.T) {
	g := New(&memoryLogs{before: func(*api.Scan) error { return errors.New("no majority") }}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	if status, _ := send(t, g, "west", scanOf("west").AppendJSON(nil)); status != http.StatusServiceUnavailable {
		t.Errorf("the status is %d", status)
	}
}
