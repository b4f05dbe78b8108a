package gateway

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// sound has two sectors, with their seam at longitude 0.
var sound = coast.NewLayout(coast.Coast{
	Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1,
	Sites: []coast.Site{{ID: "west", Kind: coast.Radar, Lat: 50.5, Lon: -0.5}, {ID: "east", Kind: coast.Radar, Lat: 50.5, Lon: 0.5}},
})

const nowMs = 1_800_000_000_000

// memoryLogs applies each record to a real sector at once.
type memoryLogs struct {
	before func(*api.Scan) error // may hold up or fail an append
	reach  context.Context
	// running gives them the machine's clock, for a test that times its scans by that. Otherwise it is always nowMs.
	running bool

	mu       sync.Mutex
	sectors  [2]*sector.Sector
	verdicts [][]api.Verdict
}

func (m *memoryLogs) Judge(_ context.Context, home int, scan *api.Scan) ([]sector.Judgement, error) {
	if m.before != nil {
		if err := m.before(scan); err != nil {
			return nil, err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sectors[home] == nil {
		m.sectors[home] = sector.New(sound, home)
	}
	outcome := m.sectors[home].Apply(m.NowMs(), sector.Record{Scan: scan})
	m.verdicts = append(m.verdicts, outcome.Verdicts)
	return outcome.Judgements, nil
}

func (*memoryLogs) Home(site string) (int, bool) {
	i, known := sound.SiteIndex(site)
	return sound.SectorAt(sound.Coast.Sites[i].Lat, sound.Coast.Sites[i].Lon), known
}

func (m *memoryLogs) Reach() context.Context { return cmp.Or(m.reach, context.Background()) }

func (m *memoryLogs) NowMs() int64 {
	if m.running {
		return time.Now().UnixMilli()
	}
	return nowMs
}

func scanOf(site string, lons ...float64) *api.Scan {
	scan := &api.Scan{Site: site, TimeMs: nowMs}
	for i, lon := range lons {
		state := api.State{Lat: 50.5, Lon: lon, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 4, 0, 4}}
		scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(i), State: state, Existence: 1})
	}
	return scan
}

func crowd(site string, reports int) *api.Scan {
	lons := make([]float64, reports)
	for i := range lons {
		lons[i] = -0.5 + 0.001*float64(i%400)
	}
	return scanOf(site, lons...)
}

func send(t *testing.T, g *Gateway, site string, body []byte, headers ...string) (int, api.Acknowledgement) {
	t.Helper()
	request, recorder := httptest.NewRequest(http.MethodPost, "/v1/scans", bytes.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	g.Post(recorder, request, site)
	var ack api.Acknowledgement
	decode := func(text []byte) error { return json.Unmarshal(text, &ack) }
	if isProtobuf(recorder.Header().Get("Content-Type")) {
		decode = ack.UnmarshalBinary
	}
	if err := decode(recorder.Body.Bytes()); err != nil {
		t.Errorf("%v in %q", err, recorder.Body)
	}
	return recorder.Code, ack
}

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	_, _ = writer.Write(text)
	_ = writer.Close()
	return packed.Bytes()
}

func TestEveryFormOfAScanIsTheSameScan(t *testing.T) {
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	scan := scanOf("west", -0.5, 0.5, 7)
	text := scan.AppendJSON(nil)
	binary, _ := scan.AppendBinary(nil)
	packer, _ := zstd.NewWriter(nil)
	if status, ack := send(t, g, "west", text); status != http.StatusOK || ack.Counts != (api.Counts{Accepted: 2, Invalid: 1}) || ack.Refused[0].Label != "2" {
		t.Fatalf("%d %+v", status, ack)
	}
	for _, form := range []struct {
		body                  []byte
		contentType, encoding string
	}{
		{binary, "application/x-protobuf", ""},
		{gzipped(text), "application/json", "gzip"},
		{packer.EncodeAll(binary, nil), "application/protobuf", "zstd"},
	} {
		_, ack := send(t, g, "west", form.body, "Content-Type", form.contentType, "Content-Encoding", form.encoding)
		if ack.Counts != (api.Counts{Duplicate: 2, Invalid: 1}) {
			t.Errorf("%s %s: %+v", form.contentType, form.encoding, ack)
		}
	}
}

func TestUnusableScansLogNothing(t *testing.T) {
	logs := &memoryLogs{}
	g := New(logs, sound.Coast.Bounds, Limits{ScanBytes: 10_000}, prometheus.NewRegistry())
	for name, test := range map[string]struct {
		body     []byte
		encoding string
		status   int
	}{
		"not JSON":         {[]byte("{"), "", http.StatusBadRequest},
		"no site":          {[]byte(`{"time_ms": 1, "tracks": []}`), "", http.StatusBadRequest},
		"no time":          {[]byte(`{"site": "west", "tracks": []}`), "", http.StatusBadRequest},
		"another site's":   {scanOf("east", 0.5).AppendJSON(nil), "", http.StatusForbidden},
		"too large":        {crowd("west", 1000).AppendJSON(nil), "", http.StatusRequestEntityTooLarge},
		"a bomb":           {gzipped([]byte(strings.Repeat(" ", 1<<20))), "gzip", http.StatusRequestEntityTooLarge},
		"not gzip":         {[]byte("{}"), "gzip", http.StatusBadRequest},
		"unknown encoding": {[]byte("{}"), "br", http.StatusUnsupportedMediaType},
	} {
		if status, ack := send(t, g, "west", test.body, "Content-Encoding", test.encoding); status != test.status || ack.Error == "" {
			t.Errorf("%s: %d %+v", name, status, ack)
		}
	}
	if len(logs.verdicts) != 0 || g.heldBytes.Load() != 0 {
		t.Errorf("%d records were logged, and %d bytes are held", len(logs.verdicts), g.heldBytes.Load())
	}
}

func TestAScanIsOneWriteAndReadsRetryIfThatFails(t *testing.T) {
	logs := &memoryLogs{before: func(*api.Scan) error { return errors.New("no majority") }}
	g := New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	body := scanOf("west", -0.5, -0.001, 0.5).AppendJSON(nil)
	if status, ack := send(t, g, "west", body); status != http.StatusServiceUnavailable || ack.Counts != (api.Counts{Retry: 3}) {
		t.Fatalf("%d %+v", status, ack)
	}
	logs.before = nil
	if status, ack := send(t, g, "west", body); status != http.StatusOK || ack.Counts != (api.Counts{Accepted: 3}) || len(logs.verdicts) != 1 {
		t.Errorf("%d %+v, in %d records", status, ack, len(logs.verdicts))
	}
}

func TestAHugeScanIsLoggedInOrder(t *testing.T) {
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	scan := crowd("west", 10_000)
	scan.Tracks[9999].Label, scan.Tracks[9999].Lat = "0", 50.6
	if _, ack := send(t, g, "west", scan.AppendJSON(nil)); ack.Counts != (api.Counts{Accepted: 9999, Conflict: 1}) {
		t.Errorf("%+v", ack.Counts)
	}
}

func TestTheDefaultBudgetCoversAMinuteOfTheLargestSiteAtOnce(t *testing.T) {
	l := newLane(Limits{}.orDefaults())
	for second := range 80 {
		if err := l.pay(10_000); err != nil {
			t.Fatalf("scan %d: %v", second, err)
		}
	}
}

func TestASiteOverItsRateIsToldToRetry(t *testing.T) {
	logs := &memoryLogs{}
	g := New(logs, sound.Coast.Bounds, Limits{ReportsPerSecond: 10}, prometheus.NewRegistry())
	body := crowd("west", 10*burstSeconds).AppendJSON(nil)
	send(t, g, "west", body)
	if status, ack := send(t, g, "west", body); status != http.StatusServiceUnavailable || ack.Counts != (api.Counts{Retry: 10 * burstSeconds}) || len(logs.verdicts) != 1 {
		t.Errorf("%d %+v", status, ack.Counts)
	}
	if status, _ := send(t, g, "east", scanOf("east", 0.5).AppendJSON(nil)); status != http.StatusOK {
		t.Errorf("another site got %d", status)
	}
}

func TestAFloodingSiteWaitsOnlyBehindItself(t *testing.T) {
	stuck := make(chan struct{})
	g := New(&memoryLogs{before: func(scan *api.Scan) error {
		if scan.Site == "west" {
			<-stuck
		}
		return nil
	}}, sound.Coast.Bounds, Limits{ScansAtOnce: 2, ScansWaiting: 3}, prometheus.NewRegistry())
	const flood = 20
	statuses := make(chan int, flood)
	for range flood {
		go func() {
			status, _ := send(t, g, "west", scanOf("west", -0.5).AppendJSON(nil))
			statuses <- status
		}()
	}
	for range flood - 2 - 3 {
		if status := <-statuses; status != http.StatusServiceUnavailable {
			t.Fatalf("a scan beyond the limits got %d", status)
		}
	}
	if status, _ := send(t, g, "east", scanOf("east", -0.5).AppendJSON(nil)); status != http.StatusOK {
		t.Errorf("during the flood, another site got %d", status)
	}
	close(stuck)
	for range 2 + 3 {
		select {
		case <-statuses:
		case <-time.After(time.Minute):
			t.Fatal("the flood's own scans were never answered")
		}
	}
}
