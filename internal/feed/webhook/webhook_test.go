package webhook

import (
	"context"
	"encoding/json"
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
)

// world is a cluster and a pager.
type world struct {
	mu      sync.Mutex
	alerts  []api.Alert
	missing bool
	status  func(id string) int
	taken   []string
}

func (w *world) list(wanted func(api.Alert) bool) (client.Alerts, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.missing {
		return client.Alerts{MissingSectors: []string{"s1"}}, nil
	}
	return client.Alerts{Alerts: slices.DeleteFunc(slices.Clone(w.alerts), func(a api.Alert) bool { return !wanted(a) })}, nil
}

func (w *world) OutstandingAlerts(context.Context) (client.Alerts, error) {
	return w.list(func(a api.Alert) bool { return a.EndedMs == 0 || a.Acknowledged == nil })
}

func (w *world) AlertsRaised(_ context.Context, fromMs, toMs int64) (client.Alerts, error) {
	return w.list(func(a api.Alert) bool { return fromMs <= a.RaisedMs && a.RaisedMs <= toMs })
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var e event
	err := json.NewDecoder(r.Body).Decode(&e)
	status, key := w.status(e.Alert.ID), r.Header.Get("Idempotency-Key")
	if status == http.StatusNoContent && strings.HasPrefix(key, e.Alert.ID) && strings.HasSuffix(key, e.Event) {
		w.taken = append(w.taken, e.Alert.ID+" "+e.Event)
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/elsewhere"}}, Body: http.NoBody}, err
}

func TestEachEventComesOnceThroughRestartsGapsAndRefusals(t *testing.T) {
	config := Config{URL: "https://pager.invalid/hook", StateFile: filepath.Join(t.TempDir(), "state.json")}
	synctest.Test(t, func(t *testing.T) {
		takes := func(string) int { return http.StatusNoContent }
		w := &world{status: takes}
		start := func() (stop func()) {
			hook, err := Open(config, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			hook.http.Transport = w
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { hook.Run(ctx, w) })
			return func() { cancel(); running.Wait() }
		}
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
			w.alerts = append(w.alerts, api.Alert{ID: id, Rank: rank, RaisedMs: time.Now().UnixMilli()})
		}
		finish := func(k int) { w.alerts[k].EndedMs, w.alerts[k].Acknowledged = time.Now().UnixMilli(), &api.Signature{} }

		stop := start()
		step(2*time.Second, func() { raise("A", api.Caution); raise("B", api.Emergency) }, "B raised", "A raised")
		step(7*time.Minute, func() {})
		step(4*time.Second, func() { finish(0) }, "A acknowledged", "A ended")
		stop()
		step(time.Hour, func() { raise("C", api.Caution); finish(2); w.missing = true })
		stop = start()
		step(7*time.Minute, func() {})
		step(4*time.Second, func() { w.missing = false }, "C raised", "C acknowledged", "C ended")
		step(time.Minute, func() {
			raise("D", api.Emergency)
			raise("E", api.Caution)
			w.status = func(id string) int { return map[string]int{"D": http.StatusFound, "E": http.StatusNoContent}[id] }
		}, "E raised")
		stop()
		defer start()()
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
	damaged := filepath.Join(t.TempDir(), "state.json")
	if err := os.WriteFile(damaged, []byte(`{"alerts": {"A": null}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for words, config := range map[string]Config{
		"https://HOST":    {URL: "pager:80"},
		"damaged":         {URL: "http://pager.invalid", StateFile: damaged},
		"not a directory": {URL: "http://pager.invalid", StateFile: filepath.Join(damaged, "state.json")},
	} {
		if _, err := Open(config, nil); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%+v gives %v", config, err)
		}
	}
}
