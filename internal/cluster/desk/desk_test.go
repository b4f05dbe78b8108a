package desk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// twoSectors is a node that holds the western of two sectors, and asks a peer for the eastern.
// Each has one radar, which holds two still vessels. Its clock moves only when it is told to.
type twoSectors struct {
	*testing.T
	stageDirectory
	layout    *coast.Layout
	sectors   []*sector.Sector
	cuts      [2]map[int64]*sector.Cut
	nowMs     int64
	own, peer http.Handler
	peerDown  bool
}

// peerOf holds both sectors.
type peerOf struct{ *twoSectors }

func newTwoSectors(t *testing.T) *twoSectors {
	n := &twoSectors{T: t, nowMs: 1_800_000_000_000, layout: coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1,
		Sites: []coast.Site{{ID: "west", Kind: coast.Radar, Lat: 50.5, Lon: -0.5, RangeM: 9000}, {ID: "east", Kind: coast.Radar, Lat: 50.5, Lon: 0.5, RangeM: 9000}},
	})}
	for i := range n.cuts {
		n.sectors, n.cuts[i] = append(n.sectors, sector.New(n.layout, i)), map[int64]*sector.Cut{}
	}
	n.own, n.peer = n.serve(n), n.serve(peerOf{n})
	n.run(30)
	return n
}

func (n *twoSectors) serve(node Node) http.Handler {
	d, mux := New(node, func() *coast.Layout { return n.layout }), http.NewServeMux()
	for _, routes := range []map[string]http.HandlerFunc{d.Reads(), d.Writes()} {
		for pattern, handler := range routes {
			mux.HandleFunc(pattern, handler)
		}
	}
	return mux
}

func (n *twoSectors) run(seconds int) {
	for range seconds {
		n.nowMs += 1000
		for i, s := range n.sectors {
			site := n.layout.SitesOf(i)[0]
			scan := &api.Scan{Site: site.ID, TimeMs: n.nowMs}
			for k := range 2 {
				state := api.State{Lat: site.Lat + 0.01*float64(k), Lon: site.Lon, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
				scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(k), Existence: 0.99, State: state})
			}
			for _, cut := range append(s.Apply(n.nowMs, sector.Record{Scan: scan}).Cuts, s.Apply(n.nowMs+200, sector.Record{}).Cuts...) {
				if cut.Watched() {
					n.cuts[i][cut.TimeMs] = cut
				}
			}
		}
	}
}

func (n peerOf) Watched(_ context.Context, index int, _ bool) (*sector.Cut, error) {
	return n.cuts[index][n.nowMs], nil
}

func (n *twoSectors) Watched(ctx context.Context, index int, sure bool) (*sector.Cut, error) {
	if index == 1 {
		return nil, replica.ErrNotCurrent
	}
	return peerOf{n}.Watched(ctx, index, sure)
}

func (*twoSectors) WatchAfter(context.Context, int, int64) (*alerts.Memory, error) { return nil, nil }

func (n *twoSectors) Past(_ context.Context, index int, timeMs int64) (*sector.Cut, error) {
	return n.cuts[index][timeMs], nil
}

func (n *twoSectors) Sightings(_ context.Context, index int, q trail.Question) (trail.Found, error) {
	search := trail.NewSearch(q)
	for timeMs, cut := range n.cuts[index] {
		new(shown.Rounder).Round(shown.Moment{TimeMs: timeMs}, [][]api.Track{cut.LiveTracks()}).Search(search)
	}
	return trail.Found{Sightings: search.Sightings()}, nil
}

func (n *twoSectors) AskPeer(_ context.Context, _ *http.Request, _ int, path string) (*http.Response, error) {
	if n.peerDown {
		return nil, errors.New("it is down")
	}
	recorder := httptest.NewRecorder()
	n.peer.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder.Result(), nil
}

func (n *twoSectors) Act(_ http.ResponseWriter, r *http.Request, index int, act api.Act) (api.Act, bool) {
	act.ID, act.By = r.Header.Get("Idempotency-Key"), "jo"
	act.EffectMs = n.sectors[index].Apply(n.nowMs, sector.Record{Act: &act}).Receipt.EffectMs
	n.run(1)
	return act, true
}

func (n *twoSectors) Copy(_ context.Context, index int, id string) (sector.Receipt, error) {
	defer n.run(1)
	return n.copyBy(id, func(act api.Act) (sector.Receipt, error) {
		return *n.sectors[index].Apply(n.nowMs, sector.Record{Act: &act}).Receipt, nil
	})
}

// reply has the fields of every answer that the tests read.
type reply struct {
	ID       string
	Dropped  int
	Alerts   []api.Alert
	Zones    []api.Zone
	Acts     []api.Act
	Notes    []api.Note
	Drawn    api.Signature
	Total    int
	Kinds    map[api.AlertKind]int
	Vessels  []api.LostVessel
	Lost     *api.LostVessel
	Text     string
	Error    string
	EffectMs int64 `json:"effect_ms"`
	gaps
}

func (n *twoSectors) request(status int, line, body string) (got reply) {
	n.Helper()
	method, path, _ := strings.Cut(line, " ")
	recorder := httptest.NewRecorder()
	n.own.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
	if err := json.Unmarshal(recorder.Body.Bytes(), &got); err != nil || recorder.Code != status {
		n.Fatalf("%s: %d %s, want %d", line, recorder.Code, recorder.Body, status)
	}
	return got
}

func (n *twoSectors) trackID(index, k int) string { return n.cuts[index][n.nowMs].LiveTracks()[k].ID }

const everywhere = `{"polygon": [[-1, 50], [1, 50], [1, 51], [-1, 51]]}`

func TestOneNodeAnswersForEverySector(t *testing.T) {
	t.Parallel()
	n := newTwoSectors(t)
	drawn := n.request(200, "PUT /v1/zones/all", everywhere).Drawn
	list := n.request(200, "GET /v1/alerts?limit=3", "")
	if len(list.Alerts) != 3 || list.Total != 4 || len(n.request(200, "GET /v1/acts", "").Acts) != 1 {
		t.Fatalf("the alerts are %+v", list)
	}
	if list = n.request(200, "GET /v1/alerts?kind=distress", ""); list.Total != 0 || list.Kinds[api.AlertZone] != 4 {
		t.Errorf("the alerts of another kind are %+v", list)
	}
	n.request(400, "GET /v1/alerts?kind=piracy", "")
	eastern := n.request(200, "GET /v1/alerts?bbox=0,50,1,51", "").Alerts[0]
	n.request(200, "POST /v1/alerts/"+eastern.ID+"/acknowledge", "")
	n.request(200, "PUT /v1/tracks/"+eastern.Tracks[0]+"/note", `{"text": "seen"}`)
	if text := n.request(200, "GET /v1/tracks/"+eastern.Tracks[0]+"/note", "").Text; text != "seen" {
		t.Errorf("the note is %q", text)
	}
	if notes := n.request(200, "GET /v1/notes", "").Notes; len(notes) != 1 {
		t.Errorf("the notes are %+v", notes)
	}
	n.request(200, "POST /v1/acts/"+drawn.Act+"/undo", "")
	n.run(20)
	if list = n.request(200, "GET /v1/alerts", ""); list.Total != 3 || len(n.request(200, "GET /v1/zones", "").Zones) != 0 {
		t.Errorf("once the zone is undone the alerts are %+v", list)
	}

	n.peerDown = true
	if list = n.request(200, "GET /v1/alerts", ""); list.Total != 2 || len(list.MissingSectors) != 1 {
		t.Errorf("without a sector the alerts are %+v", list)
	}
	if list = n.request(200, "GET /v1/notes", ""); len(list.Notes) != 1 || list.Notes[0].Track != eastern.Tracks[0] { // the west has it, in case the vessel sails there
		t.Errorf("without a sector the notes are %+v", list)
	}
	n.request(503, "GET /v1/tracks/"+eastern.Tracks[0]+"/note", "")
	n.request(503, "GET /v1/tracks/"+eastern.Tracks[0], "")
	n.request(200, "PUT /v1/zones/all", everywhere)
}

func TestAMistakeIsExplained(t *testing.T) {
	t.Parallel()
	n := newTwoSectors(t)
	a, other := n.trackID(0, 0), n.trackID(1, 0)
	pair := func(a, b string) string { return fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, a, b) }
	for _, c := range []struct {
		status            int
		line, body, words string
	}{
		{400, "PUT /v1/zones/z", `{"polygon": [[50, 0], [51, 0], [51, 1]]}`, "[longitude, latitude]"},
		{400, "PUT /v1/zones/z", `{"corners": []}`, "corners"},
		{404, "DELETE /v1/zones/z", "", "no zone"},
		{400, "PUT /v1/tracks/" + a + "/note", `{}`, `no "text"`},
		{400, "PUT /v1/tracks/" + a + "/note", `{"text": "` + strings.Repeat("x", 3000) + `"}`, "shorten"},
		{404, "PUT /v1/tracks/NOBODY/note", `{"text": "x"}`, "no vessel"},
		{404, "POST /v1/alerts/NONE/acknowledge", "", "no alert"},
		{400, "POST /v1/tracks/merge", pair(a, a), "two different tracks"},
		{400, "POST /v1/tracks/merge", pair(a, other), "different sectors"},
		{400, "POST /v1/tracks/" + a + "/split", `{"reports": []}`, "each side"},
		{404, "POST /v1/acts/NONE/undo", "", "no operator's act"},
		{400, "GET /v1/alerts?from_ms=noon", "", "whole number"},
	} {
		if got := n.request(c.status, c.line, c.body).Error; !strings.Contains(got, c.words) {
			t.Errorf("%s: %q lacks %q", c.line, got, c.words)
		}
	}
	if acts := n.request(200, "GET /v1/acts", "").Acts; len(acts) > 0 {
		t.Errorf("%+v was logged", acts)
	}
}

func TestWhatTheBookHasDroppedComesFromHistory(t *testing.T) {
	t.Parallel()
	n := newTwoSectors(t)
	drawn := n.request(200, "PUT /v1/zones/all", everywhere).Drawn
	n.request(200, "DELETE /v1/zones/all", "")
	const seconds, each = 10, 1000
	for second := range seconds {
		for k := range each {
			act := api.Act{ID: fmt.Sprint(second, "-", k), Kind: api.Acknowledge, Operation: api.Operation{Alert: "none"}}
			n.sectors[0].Apply(n.nowMs, sector.Record{Act: &act})
		}
		n.run(1)
	}
	n.peerDown = true
	if list := n.request(200, "GET /v1/acts?from_ms=0", ""); len(list.Acts) != 2+seconds*each || list.CompleteFromMs != 0 {
		t.Errorf("%d acts, complete from %d", len(list.Acts), list.CompleteFromMs)
	}
	if zones := n.request(200, fmt.Sprint("GET /v1/zones?at_ms=", drawn.TimeMs), "").Zones; len(zones) != 1 {
		t.Errorf("the zones were %v", zones)
	}
	n.cuts[0] = map[int64]*sector.Cut{n.nowMs: n.cuts[0][n.nowMs]}
	if list := n.request(200, "GET /v1/acts?from_ms=0", ""); list.CompleteFromMs == 0 {
		t.Errorf("without history, %d acts are said to be all", len(list.Acts))
	}
}
