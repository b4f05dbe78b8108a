package gateway

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
)

// postNamed posts 2,500 reports, each with one name in all its texts.
func postNamed(t *testing.T, g *Gateway, timeMs int64, name string) (int, api.Counts) {
	scan := crowd("west", 2500)
	scan.TimeMs = timeMs
	for i := range scan.Tracks {
		scan.Tracks[i].Particulars = &api.Particulars{Name: name, CallSign: name, Destination: name}
	}
	status, ack := send(t, g, "west", scan.AppendJSON(nil))
	return status, ack.Counts
}

func TestLongTextIsRationedOnlyIfItIsNotAccepted(t *testing.T) {
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	post := func(timeMs int64, name string) (int, api.Counts) { return postNamed(t, g, timeMs, name) }
	long := strings.Repeat("a", api.MaxTextBytes)
	for second := range int64(3) {
		if _, counts := post(nowMs-1000*second, long); counts.Accepted != 2500 {
			t.Fatalf("long text that can count had %+v", counts)
		}
	}
	if _, counts := post(nowMs-60_000, long); counts.Late != 2500 {
		t.Fatalf("the first that is late had %+v", counts)
	}
	if status, counts := post(nowMs-61_000, long); status != http.StatusServiceUnavailable || counts.Retry != 2500 {
		t.Errorf("the second had %d %+v", status, counts)
	}
	// Or each scan that is kept out would join the backlog, and keep out the next.
	if _, counts := post(nowMs-4000, long); counts.Accepted != 2500 {
		t.Errorf("long text that can count had %+v beside that backlog", counts)
	}
	if _, counts := post(nowMs-62_000, "AN ORDINARY NAME"); counts.Late != 2500 {
		t.Errorf("a scan of ordinary reports then had %+v", counts)
	}
}

func TestLongTextKeepsOutNeitherItsOwnRepeatsNorTheNextScan(t *testing.T) {
	var failure error
	g := New(&memoryLogs{before: func(*api.Scan) error { return failure }}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	for i, step := range []struct {
		ageMs   int64
		failure error
		want    api.Counts
	}{
		{2000, errors.New("no leader"), api.Counts{Retry: 2500}},
		{2000, nil, api.Counts{Accepted: 2500}},
		{2000, nil, api.Counts{Duplicate: 2500}}, // as if that answer had been lost
		{1000, nil, api.Counts{Accepted: 2500}},
		{60_000, errors.New("no leader"), api.Counts{Retry: 2500}},
		{60_000, nil, api.Counts{Late: 2500}},
	} {
		failure = step.failure
		if _, counts := postNamed(t, g, nowMs-step.ageMs, strings.Repeat("a", api.MaxTextBytes)); counts != step.want {
			t.Errorf("scan %d had %+v, not %+v", i, counts, step.want)
		}
	}
}

// Each gateway would otherwise log as much of it as a whole sector may accept.
func TestAFloodOfDuplicatesWithLongTextIsRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, duplicates := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), 0
		for range 15 { // which is within the limit on all text
			_, counts := postNamed(t, g, nowMs, strings.Repeat("a", api.MaxTextBytes))
			duplicates += counts.Duplicate
		}
		if scans := duplicates / 2500; scans < 4 || scans > 9 {
			t.Errorf("%d repeats of a scan were logged", scans)
		}
	})
}
