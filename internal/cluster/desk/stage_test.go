package desk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

const stageStartMs = 1_800_000_000_000

// stageDirectory is a directory that is always up.
type stageDirectory struct {
	state directory.State
	rival func() // is called once, just before the next commit
}

func (d *stageDirectory) Directory() directory.State { return d.state }

func (*stageDirectory) Restoring(int) error { return nil }

func (*stageDirectory) Claim(http.ResponseWriter, *http.Request, api.Act) bool { return true }

func (d *stageDirectory) Commit(w http.ResponseWriter, r *http.Request, record directory.Record) (*directory.Entry, bool) {
	if rival := d.rival; rival != nil {
		d.rival = nil
		rival()
	}
	record.Act.ID, record.Act.By = r.Header.Get(keyHeader), "jo"
	d.state = d.state.With(0, record)
	entry := d.state.Entry(record.Act.ID)
	if entry != nil && entry.Act.Request != record.Act.Request {
		http.Error(w, `{"error": "the key is taken"}`, http.StatusConflict)
		return nil, false
	}
	return entry, true
}

func (d *stageDirectory) copyBy(id string, log func(api.Act) (sector.Receipt, error)) (receipt sector.Receipt, err error) {
	err = d.state.Copy(d.state.Entry(id), func(act api.Act) (int64, error) {
		receipt, err = log(act)
		return receipt.Copied, err
	})
	return receipt, err
}

// lacking returns the id of the newest act, if a sector has yet to copy that.
func (d *stageDirectory) lacking(s *sector.Sector) (id string, lacks bool) {
	for _, e := range slices.Backward(d.state.After(s.Sites().Copied())) {
		return e.Act.ID, true
	}
	return "", false
}

// stageNode holds real sectors, with a history that is whole and answers at once: a checkpoint every 15 s, and every second's step.
type stageNode struct {
	*testing.T
	stageDirectory
	layout       *coast.Layout
	sectors      []*sector.Sector
	cuts         []map[int64]*sector.Cut
	second       int
	reports      func(site string, second int) []api.Report
	silent       map[string]bool
	down         map[int]bool // the sectors that answer no question
	mailed       bool         // the sectors' notices pass. Most of the desk's answers must be right without them
	handler      http.Handler
	key, ifMatch string // of the next requests

	raised     map[string]api.Alert // every alert, as its step last gave it
	recomputed int                  // seconds that history was asked for
	refusing   int                  // the number, from 1, of a sector whose log takes no act
	posted     map[int]int64        // unless it is nil, letters are carried too: the number of each sector's last
	meanwhile  func()               // is called once, after the next act is logged
	beforehand func()               // and this before
}

func newStageNode(t *testing.T, sitesPerSector int, reports func(site string, second int) []api.Report) *stageNode {
	n := &stageNode{T: t, reports: reports, raised: map[string]api.Alert{}, layout: coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: sitesPerSector, SitesPerRegion: 1,
		Sites: []coast.Site{{ID: "west", Kind: coast.AIS, Lat: 50.5, Lon: -0.5, RangeM: 30_000}, {ID: "east", Kind: coast.AIS, Lat: 50.5, Lon: 0.5, RangeM: 30_000}},
	})}
	for i := range n.layout.Sectors {
		n.sectors, n.cuts = append(n.sectors, sector.New(n.layout, i)), append(n.cuts, map[int64]*sector.Cut{})
	}
	n.handler = routesOf(New(n, func() *coast.Layout { return n.layout }))
	return n
}

func routesOf(d *Desk) http.Handler {
	mux := http.NewServeMux()
	for _, routes := range []map[string]http.HandlerFunc{d.Reads(), d.Writes()} {
		for pattern, handler := range routes {
			mux.HandleFunc(pattern, handler)
		}
	}
	return mux
}

func (n *stageNode) nowMs() int64 { return stageStartMs + 1000*int64(n.second) }

func (n *stageNode) run(seconds int) {
	for range seconds {
		n.second++
		if d, due := n.sectors[0].DivisionBy(n.nowMs()); due {
			n.layout, n.sectors, n.cuts = n.layout.Divided(d), append(n.sectors, n.sectors[0].Heir()), append(n.cuts, map[int64]*sector.Cut{})
			// both halves have the history of the whole
			maps.Copy(n.cuts[1], n.cuts[0])
		}
		for i, s := range n.sectors {
			for _, site := range n.layout.Coast.Sites {
				if !n.silent[site.ID] {
					s.Apply(n.nowMs(), sector.Record{Scan: &api.Scan{Site: site.ID, TimeMs: n.nowMs(), Tracks: n.reports(site.ID, n.second)}})
				}
			}
			if letters := sector.LettersAfter(s.Letters(), n.posted[i]); n.posted != nil && len(letters) > 0 {
				n.posted[i] = letters[len(letters)-1].Number
				n.notify(i, sector.Mail{Letters: letters})
			}
			for _, cut := range slices.Concat(s.Apply(n.nowMs()+100, sector.Record{}).Cuts, s.Apply(n.nowMs()+500, sector.Record{}).Cuts) {
				if cut.Prepare(); cut.Final && n.mailed {
					n.notify(i, cut.Mail())
				}
				if cut.Watched() {
					n.cuts[i][cut.TimeMs] = cut
					_, changed := cut.Watch()
					for _, alert := range changed {
						n.raised[alert.ID] = alert
					}
				}
			}
		}
	}
}

// notify gives one sector's mail to the others.
func (n *stageNode) notify(from int, mail sector.Mail) {
	for to, s := range n.sectors {
		if own := mail.For(n.layout, to); to != from && !own.Empty() {
			s.Apply(n.nowMs(), sector.Record{Mail: &own})
		}
	}
}

func (n *stageNode) Watched(_ context.Context, index int, _ bool) (*sector.Cut, error) {
	if n.down[index] {
		return nil, errSectorDown
	}
	if index >= len(n.cuts) {
		return nil, errors.New("the new half has run no step yet")
	}
	return n.cuts[index][n.nowMs()], nil
}

func (n *stageNode) WatchAfter(_ context.Context, index int, timeMs int64) (memory *alerts.Memory, _ error) {
	if cut := n.cuts[index][(timeMs+1000+14_999)/15_000*15_000-1000]; cut != nil {
		memory, _ = cut.Watch()
	}
	return memory, nil
}

func (n *stageNode) Past(_ context.Context, index int, timeMs int64) (*sector.Cut, error) {
	if index == 0 {
		n.recomputed++
	}
	return n.cuts[index][timeMs], nil
}

func (*stageNode) Sightings(context.Context, int, trail.Question) (trail.Found, error) {
	return trail.Found{}, nil
}

func (*stageNode) AskPeer(context.Context, *http.Request, int, string) (*http.Response, error) {
	return nil, errors.New("there is no peer")
}

func (n *stageNode) Act(w http.ResponseWriter, r *http.Request, index int, act api.Act) (api.Act, bool) {
	act.ID, act.By = r.Header.Get("Idempotency-Key"), "jo"
	receipt, err := n.logAct(index, act)
	if act.EffectMs = receipt.EffectMs; err != nil {
		http.Error(w, `{"error": "it may or may not have been logged"}`, http.StatusServiceUnavailable)
	}
	return act, err == nil
}

func (n *stageNode) Copy(_ context.Context, index int, id string) (sector.Receipt, error) {
	return n.copyBy(id, func(act api.Act) (sector.Receipt, error) { return n.logAct(index, act) })
}

func (n *stageNode) logAct(index int, act api.Act) (sector.Receipt, error) {
	if beforehand := n.beforehand; beforehand != nil {
		n.beforehand = nil
		beforehand()
	}
	if n.refusing == index+1 {
		return sector.Receipt{}, errSectorDown
	}
	receipt := n.sectors[index].Apply(n.nowMs()+600, sector.Record{Act: &act}).Receipt
	n.run(1)
	if meanwhile := n.meanwhile; meanwhile != nil {
		n.meanwhile = nil
		meanwhile()
	}
	return *receipt, nil
}

func (n *stageNode) ask(line, body string) (status int, got reply) {
	method, path, _ := strings.Cut(line, " ")
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Idempotency-Key", n.key)
	request.Header.Set("If-Match", n.ifMatch)
	n.handler.ServeHTTP(recorder, request)
	_ = json.Unmarshal(recorder.Body.Bytes(), &got)
	return recorder.Code, got
}

func (n *stageNode) must(line, body string) reply {
	n.Helper()
	status, got := n.ask(line, body)
	if status != http.StatusOK {
		n.Fatalf("%s: %d %s", line, status, got.Error)
	}
	return got
}

func stillShip(label string, mmsi uint32, lat, lon float64) api.Report {
	return api.Report{Label: label, MMSI: mmsi, Existence: 0.99, State: api.State{Lat: lat, Lon: lon, Cov: [10]float64{0: 100, 4: 100, 7: 0.04, 9: 0.04}}}
}

// shipsAtBothSites has some ships lie 200 m apart about the western site, and as many about the eastern.
func shipsAtBothSites(ships int) func(string, int) []api.Report {
	return func(site string, _ int) (reports []api.Report) {
		first, lon := 0, -0.7
		if site == "east" {
			first, lon = ships, 0.3
		}
		for k := range ships {
			reports = append(reports, stillShip(fmt.Sprint(k), uint32(235_000_000+first+k), 50.4+0.002*float64(k/50), lon+0.003*float64(k%50)))
		}
		return reports
	}
}
