package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// waiting is a request's context. Something happens when the request first waits.
type waiting struct {
	context.Context
	meanwhile func()
}

func (w waiting) Done() <-chan struct{} {
	w.meanwhile()
	return w.Context.Done()
}

// The region goes to the new half, so all that the old half logs from then on is listed by the old half's own regions.
func TestAnExportThatWaitsForItsTurnThroughADivisionListsNoReportOfTheOtherHalf(t *testing.T) {
	layout := halvedLayout()
	w := newWorldOn(t, layout, 1)
	w.run(15)
	r, d := w.replicas[0], coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: w.nowMs}
	east := layout.Regions[layout.Divided(d).Sectors[1].Regions[0]]
	inTheEast := func() {
		far := scan("a", w.nowMs+800)
		for i := range far.Scan.Tracks {
			far.Scan.Tracks[i].Lat, far.Scan.Tracks[i].Lon = east.Bounds.North-0.01, east.Bounds.East-0.01
		}
		w.append(w.nowMs+900, far)
	}
	divide := sync.OnceFunc(func() {
		w.must(r.Divide(sector.Fork{Division: d, FirstSequence: r.next}))
		w.eachSecond = inTheEast
		w.run(2)
	})
	request, answer := httptest.NewRequestWithContext(waiting{t.Context(), divide}, http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("region", east.ID)
	if r.ServeReports(answer, request); answer.Code != http.StatusOK || len(r.Forks()) == 0 {
		t.Fatalf("it answers %d %s, after %d divisions", answer.Code, answer.Body, len(r.Forks()))
	}
	for lines := json.NewDecoder(answer.Body); lines.More(); {
		var report api.LoggedReport
		if w.must(lines.Decode(&report)); report.LoggedMs >= d.AtMs {
			t.Fatalf("%s lists %+v", east.ID, report)
		}
	}
}

func TestAnExportOfATimeThatHasOnlyTracksLeftSaysSo(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.ReportsFor = time.Minute })
	w.run(340)
	w.must(w.age())
	for _, test := range []struct {
		name         string
		fromMs, toMs int64
		status       int
		empty        bool
	}{
		{"an expired time", beginMs + 20_000, beginMs + 30_000, http.StatusNotFound, false},
		{"a time before the start, with its refused reports", 0, beginMs - 60_000, http.StatusOK, false},
		{"all times", 0, w.nowMs, http.StatusOK, false},
		{"a time to come", w.nowMs + 60_000, w.nowMs + 70_000, http.StatusOK, true},
	} {
		request, answer := httptest.NewRequest(http.MethodGet, fmt.Sprintf("/?from_ms=%d&to_ms=%d", test.fromMs, test.toMs), nil), httptest.NewRecorder()
		request.SetPathValue("region", testLayout.Regions[0].ID)
		if w.replicas[0].ServeReports(answer, request); answer.Code != test.status || (answer.Body.Len() == 0) != test.empty {
			t.Errorf("%s: it answers %d %.100s", test.name, answer.Code, answer.Body)
		}
	}
}
