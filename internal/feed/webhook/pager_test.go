package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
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
	"coastpic/internal/sleep"
)

// posted is what a pager has read of one post.
type posted struct {
	event
	Text, Content string
	key           string
}

// pager answers each post as it is told to, and keeps those that it takes.
type pager struct {
	answer  func(posted) (status int, retryAfter string)
	busyFor func() time.Duration // before it answers

	mu      sync.Mutex
	came    []posted
	taken   []posted
	refused int
}

func (p *pager) RoundTrip(r *http.Request) (*http.Response, error) {
	one := posted{key: r.Header.Get("Idempotency-Key")}
	err := json.NewDecoder(r.Body).Decode(&one)
	p.mu.Lock()
	p.came = append(p.came, one)
	p.mu.Unlock()
	if p.busyFor != nil && !sleep.For(r.Context(), p.busyFor()) {
		return nil, r.Context().Err()
	}
	status, retryAfter := http.StatusOK, ""
	if p.answer != nil {
		status, retryAfter = p.answer(one)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if status == http.StatusOK {
		p.taken = append(p.taken, one)
	} else {
		p.refused++
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Retry-After": {retryAfter}}, Body: http.NoBody}, err
}

func (p *pager) read() (came, taken []posted, refused int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.came), slices.Clone(p.taken), p.refused
}

func (p *pager) hasTaken(id string) bool {
	_, taken, _ := p.read()
	return slices.ContainsFunc(taken, func(one posted) bool { return one.Alert.ID == id })
}

func (p *pager) follow(t *testing.T, cluster Cluster, config Config) *Webhook {
	config.URL, config.StateDir = "https://pager.invalid/hook", t.TempDir()
	hook, err := Open(config, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	hook.http.Transport = p
	var running sync.WaitGroup
	running.Go(func() { hook.Run(t.Context(), cluster) })
	t.Cleanup(running.Wait)
	return hook
}

func call(id string) api.Alert {
	return api.Alert{ID: id, Kind: api.AlertDistress, Rank: api.Emergency}
}

// E-1008.
func TestCallsArePostedTogetherToASlowPager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, p := &world{}, &pager{answer: func(posted) (int, string) { time.Sleep(3 * time.Second); return http.StatusOK, "" }}
		p.follow(t, w, Config{})
		for k := range 100 {
			w.add(call(fmt.Sprint(k)))
		}
		time.Sleep(500 * time.Millisecond)
		if came, _, _ := p.read(); len(came) != 100 {
			t.Errorf("%d calls have been posted", len(came))
		}
		time.Sleep(time.Minute)
		if came, _, _ := p.read(); len(came) != 100 {
			t.Errorf("there were %d posts", len(came))
		}
	})
}

// E-1102.
func TestCallsGoFirstToAPagerThatTakesOnePostASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var freeAt time.Time
		w, p := &world{}, &pager{answer: func(posted) (int, string) {
			mu.Lock()
			defer mu.Unlock()
			if time.Now().Before(freeAt) {
				return http.StatusTooManyRequests, "1"
			}
			freeAt = time.Now().Add(time.Second)
			return http.StatusOK, ""
		}}
		p.follow(t, w, Config{})
		for k := range 300 {
			w.add(api.Alert{ID: fmt.Sprint(k), Kind: []api.AlertKind{api.AlertListed, api.AlertCollision}[k%2], Rank: api.Emergency})
			time.Sleep(40 * time.Millisecond)
		}
		for k := range 5 {
			w.add(call(fmt.Sprint("call-", k)))
			if time.Sleep(1700 * time.Millisecond); !p.hasTaken(fmt.Sprint("call-", k)) {
				t.Errorf("call %d has not been taken", k)
			}
		}
		time.Sleep(6 * time.Minute)
		if _, taken, refused := p.read(); len(taken) != 305 || refused > 3*305 {
			t.Errorf("%d posts were taken, and %d refused", len(taken), refused)
		}
	})
}

// E-1015, and E-1103.
func TestAPagerIsToldInWordsThatAnAcknowledgementWasUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, p, mayday := &world{}, &pager{}, call("A")
		mayday.Reason = `MMSI 244000001 calls for help: "<!channel>".`
		w.add(mayday)
		p.follow(t, w, Config{})
		for _, step := range []struct {
			act     string
			seconds int
		}{{"", 5}, {"first", 5}, {"", 1}, {"first", 5}, {"", 5}, {"second", 5}} { // one list lags
			w.mu.Lock()
			if w.alerts[0].Acknowledged = nil; step.act != "" {
				w.alerts[0].Acknowledged = &api.Signature{Act: step.act}
			}
			w.mu.Unlock()
			time.Sleep(time.Duration(step.seconds) * time.Second)
		}
		_, taken, _ := p.read()
		var told []string
		keys := map[string]bool{}
		for _, one := range taken {
			told, keys[one.key] = append(told, fmt.Sprint(one.Event, " ", one.Alert.Acknowledged != nil)), true
			if !strings.Contains(one.Content, mayday.Reason) || !strings.Contains(one.Text, "244000001") || strings.Contains(one.Text, "<") {
				t.Errorf("the lines are %q and %q", one.Text, one.Content)
			}
		}
		if !slices.Equal(told, []string{"raised false", "acknowledged true", "unacknowledged false", "acknowledged true"}) || len(keys) != 4 {
			t.Errorf("the pager was told %q, under the keys %v", told, keys)
		}
	})
}

// E-1012.
func TestABoxHidesNoCallWhoseOnlyPlaceIsANamesakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, p, mayday := &world{}, &pager{}, call("A")
		mayday.Tracks, mayday.Calls = []string{"FAR"}, []api.HeardCall{{Kind: api.TextCall, Site: "near"}}
		w.add(mayday)
		p.follow(t, w, Config{Box: &coast.Bounds{West: 1, South: 50, East: 2, North: 51}})
		if time.Sleep(time.Second); !p.hasTaken("A") {
			t.Error("it is not posted")
		}
	})
}

// E-1011.
func TestADiskThatHangsHoldsUpNoAlert(t *testing.T) {
	s, err := openState(filepath.Join(t.TempDir(), "distress.json"), api.AlertDistress, nil)
	if err != nil {
		t.Fatal(err)
	}
	s.hear([]api.Alert{call("A")}, true)
	s.write = func(string, []byte) error {
		if !s.mu.TryLock() {
			t.Fatal("no alert can be listed or posted while the disk is written")
		}
		s.mu.Unlock()
		s.hear([]api.Alert{call("B")}, true)
		return nil
	}
	if err := s.save(); err != nil || !s.unsaved {
		t.Errorf("what came during the write will not be saved: %v", err)
	}
}

// pipes is a listener for connections that are made in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

// E-1000. Of four nodes, the first reaches only the west, two are silent, and the last reaches only the east, until it reaches nothing.
func TestAPagerHearsEverySectorThatAnyNodeReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		west, east, began, listener := &world{}, &world{}, time.Now(), make(pipes)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reached, lacks := west, "east"
			switch {
			case r.Host == "n4" && time.Since(began) < time.Minute:
				reached, lacks = east, "west"
			case r.Host != "n1":
				<-r.Context().Done()
				return
			}
			list, _ := reached.OutstandingAlerts(r.Context(), api.AlertDistress)
			_ = json.NewEncoder(w).Encode(client.Alerts{Alerts: list.Alerts, MissingSectors: []string{lacks}})
		})}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Close() })
		cluster, err := client.New(client.Config{URLs: []string{"http://n1", "http://n2", "http://n3", "http://n4"}, Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			listener <- far
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(cluster.Close)
		p := &pager{}
		hook := p.follow(t, cluster, Config{Kinds: []string{"distress"}})
		time.Sleep(5 * time.Second)
		west.add(call("W"))
		east.add(call("E"))
		if time.Sleep(500 * time.Millisecond); !p.hasTaken("W") || !p.hasTaken("E") || hook.Unlisted() != 0 {
			t.Errorf("the pager has the west's call: %v, and the east's: %v", p.hasTaken("W"), p.hasTaken("E"))
		}
		time.Sleep(2 * time.Minute)
		west.add(call("later"))
		time.Sleep(500 * time.Millisecond)
		if came, _, _ := p.read(); len(came) != 3 || hook.Unlisted() != 1 {
			t.Errorf("with the east gone, there have been %d posts, and %d sectors are unlisted", len(came), hook.Unlisted())
		}
	})
}

// E-2300. It works through its queue, whether or not the sender still waits.
func TestAPagerThatServesOnePostAtATimeIsNotBuried(t *testing.T) {
	for name, kinds := range map[string][]api.AlertKind{
		"calls":       {api.AlertDistress},
		"other kinds": {api.AlertListed, api.AlertCollision, api.AlertLost, api.AlertZone},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				var freeAt time.Time
				w, p := &world{}, &pager{busyFor: func() time.Duration {
					mu.Lock()
					defer mu.Unlock()
					freeAt = time.Now().Add(max(0, time.Until(freeAt)) + 600*time.Millisecond)
					return time.Until(freeAt)
				}}
				hook := p.follow(t, w, Config{})
				for k := range 40 {
					w.add(api.Alert{ID: fmt.Sprint(k), Kind: kinds[k%len(kinds)], Rank: api.Emergency})
				}
				time.Sleep(time.Minute)
				w.add(call("later"))
				time.Sleep(2 * time.Second)
				if came, _, _ := p.read(); !p.hasTaken("later") || hook.Undelivered() > 0 || len(came) > 2*41 {
					t.Errorf("after %d posts, %d alerts are undelivered", len(came), hook.Undelivered())
				}
			})
		})
	}
}
