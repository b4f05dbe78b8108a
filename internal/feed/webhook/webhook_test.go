package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
)

// world is a cluster and a pager.
type world struct {
	mu      sync.Mutex
	alerts  []api.Alert
	missing bool
	dropped bool // those that have ended are not outstanding, even unacknowledged
	slow    api.AlertKind
	status  func(id string) int
	taken   []string
}

func (w *world) list(kind api.AlertKind, wanted func(api.Alert) bool) (client.Alerts, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.missing {
		return client.Alerts{MissingSectors: []string{"s1"}}, nil
	}
	return client.Alerts{Alerts: slices.DeleteFunc(slices.Clone(w.alerts), func(a api.Alert) bool { return a.Kind != kind || !wanted(a) })}, nil
}

func (w *world) OutstandingAlerts(_ context.Context, kind api.AlertKind) (client.Alerts, error) {
	return w.list(kind, func(a api.Alert) bool { return a.EndedMs == 0 || a.Acknowledged == nil && !w.dropped })
}

func (w *world) OutstandingAlertsOf(_ context.Context, _ api.AlertKind, sectors []string) client.Alerts {
	return client.Alerts{MissingSectors: sectors}
}

func (w *world) AlertsRaised(_ context.Context, kind api.AlertKind, fromMs, toMs int64) (client.Alerts, error) {
	return w.list(kind, func(a api.Alert) bool { return fromMs <= a.RaisedMs && a.RaisedMs <= toMs })
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	var e event
	err := json.NewDecoder(r.Body).Decode(&e)
	if e.Alert.Kind == w.slow {
		time.Sleep(4 * time.Second)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	status, key := w.status(e.Alert.ID), r.Header.Get("Idempotency-Key")
	if status == http.StatusNoContent && strings.HasPrefix(key, e.Alert.ID) && strings.HasSuffix(key, e.Event) {
		w.taken = append(w.taken, e.Alert.ID+" "+e.Event)
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/elsewhere"}}, Body: http.NoBody}, err
}

func takes(string) int { return http.StatusNoContent }

func (w *world) start(t *testing.T, config Config) (_ *Webhook, stop func()) {
	hook, err := Open(config, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	hook.http.Transport = w
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { hook.Run(ctx, w) })
	return hook, func() { cancel(); running.Wait() }
}

func (w *world) add(a api.Alert) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a.RaisedMs = time.Now().UnixMilli()
	w.alerts = append(w.alerts, a)
}

func TestACallWaitsForNoFloodOfCollisions(t *testing.T) {
	config := Config{URL: "https://pager.invalid/hook", StateDir: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		w := &world{status: takes, slow: api.AlertCollision}
		for k := range 1000 {
			w.add(api.Alert{ID: fmt.Sprint(k), Kind: api.AlertCollision, Rank: api.Emergency})
		}
		_, stop := w.start(t, config)
		time.Sleep(5 * time.Second)
		w.add(api.Alert{ID: "call", Kind: api.AlertDistress, Rank: api.Emergency})
		time.Sleep(300 * time.Millisecond)
		stop()
		if !slices.Contains(w.taken, "call raised") {
			t.Errorf("the pager took only %q", w.taken)
		}
	})
}

func TestABoxHidesNoAlertThatMayBeAboutIt(t *testing.T) {
	config := Config{URL: "https://pager.invalid/hook", StateDir: t.TempDir(), Box: &coast.Bounds{West: 1, South: 50, East: 2, North: 51}}
	synctest.Test(t, func(t *testing.T) {
		w := &world{status: takes}
		stated := api.HeardCall{Lat: api.Optional[float64]{Given: true, Value: 50.5}, Lon: api.Optional[float64]{Given: true, Value: 1.5}}
		w.add(api.Alert{ID: "elsewhere", Kind: api.AlertDistress})
		w.add(api.Alert{ID: "blind", Kind: api.AlertBlind, Sites: []string{"radar"}})
		w.add(api.Alert{ID: "stated", Kind: api.AlertDistress, Calls: []api.HeardCall{stated}})
		w.add(api.Alert{ID: "unlocated", Kind: api.AlertDistress, Located: api.Answer{No: true}})
		_, stop := w.start(t, config)
		time.Sleep(2 * time.Second)
		stop()
		slices.Sort(w.taken)
		if want := []string{"blind raised", "stated raised", "unlocated raised"}; !slices.Equal(w.taken, want) {
			t.Errorf("the pager took %q, want %q", w.taken, want)
		}
	})
}

func TestAnAlertThatNobodyAcknowledgedIsForgottenOnceTheClusterDropsIt(t *testing.T) {
	config := Config{URL: "https://pager.invalid/hook", StateDir: t.TempDir(), Kinds: []string{"zone"}}
	synctest.Test(t, func(t *testing.T) {
		w := &world{status: takes, dropped: true}
		w.add(api.Alert{ID: "A", Kind: api.AlertZone, EndedMs: time.Now().UnixMilli()})
		hook, stop := w.start(t, config)
		time.Sleep(6 * time.Minute)
		stop()
		if kept := len(hook.lanes[0].state.Alerts); kept > 0 || !slices.Equal(w.taken, []string{"A raised", "A ended"}) {
			t.Errorf("it keeps %d alerts, and the pager took %q", kept, w.taken)
		}
	})
}

func TestEachEventComesOnceThroughRestartsGapsAndRefusals(t *testing.T) {
	config := Config{URL: "https://pager.invalid/hook", StateDir: t.TempDir(), Kinds: []string{"distress"}}
	synctest.Test(t, func(t *testing.T) {
		w := &world{status: takes}
		step := func(lasting time.Duration, change func(), want ...string) {
			t.Helper()
			w.mu.Lock()
			change()
			w.mu.Unlock()
			time.Sleep(lasting)
			w.mu.Lock()
			defer w.mu.Unlock()
			if !slices.Equal(w.taken, want) {
				t.Errorf("the pager took %q, want %q", w.taken, want)
			}
			w.taken = nil
		}
		raise := func(id string, rank api.Rank) {
			w.alerts = append(w.alerts, api.Alert{ID: id, Kind: api.AlertDistress, Rank: rank, RaisedMs: time.Now().UnixMilli()})
		}
		finish := func(k int) { w.alerts[k].EndedMs, w.alerts[k].Acknowledged = time.Now().UnixMilli(), &api.Signature{} }

		_, stop := w.start(t, config)
		step(2*time.Second, func() { raise("A", api.Caution); raise("B", api.Emergency) }, "B raised", "A raised")
		step(7*time.Minute, func() {})
		step(4*time.Second, func() { finish(0) }, "A acknowledged", "A ended")
		stop()
		step(time.Hour, func() { raise("C", api.Caution); finish(2); w.missing = true })
		_, stop = w.start(t, config)
		step(7*time.Minute, func() {})
		step(4*time.Second, func() { w.missing = false }, "C raised", "C acknowledged", "C ended")
		step(time.Minute, func() {
			raise("D", api.Emergency)
			raise("E", api.Caution)
			w.status = func(id string) int { return map[string]int{"D": http.StatusFound, "E": http.StatusNoContent}[id] }
		}, "E raised")
		stop()
		_, stop = w.start(t, config)
		defer stop()
		step(15*time.Second, func() { w.status = takes }, "D raised")

		// Two sectors raise one call, and the lists come to show it under the other's id.
		step(2*time.Second, func() { raise("F", api.Emergency) }, "F raised")
		step(20*time.Second, func() { w.alerts[5].ID, w.alerts[5].Folded = "G", []string{"F"} })
		step(4*time.Second, func() { finish(5) }, "F acknowledged", "F ended")
		step(7*time.Minute, func() { w.alerts[5].Folded = nil }) // as in a search whose range has only the later

		// The search for an old alert's end passes over all that have been delivered and forgotten since.
		step(20*time.Second, func() { finish(1) }, "B acknowledged", "B ended")
	})
}

func TestWhatCannotWorkIsRefusedAtTheStart(t *testing.T) {
	damaged := filepath.Join(t.TempDir(), "zone.json")
	if err := os.WriteFile(damaged, []byte(`{"alerts": {"A": null}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for words, config := range map[string]Config{
		"https://HOST":    {URL: "pager:80"},
		"damaged":         {URL: "http://pager.invalid", StateDir: filepath.Dir(damaged)},
		"the kind":        {URL: "http://pager.invalid", Kinds: []string{"mayday"}},
		"not a directory": {URL: "http://pager.invalid", StateDir: damaged},
	} {
		if _, err := Open(config, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%+v gives %v", config, err)
		}
	}
}
