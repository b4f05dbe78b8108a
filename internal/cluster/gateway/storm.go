package gateway

import (
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/cluster/throttle"
	"coastpic/internal/sleep"
)

// A node that refuses more scans than this, for long enough, is in a storm of repeats. One election does not make one, nor does one site.
const (
	refusalsPerSecond, refusalsAtOnce = 25, 250
	stormLasts                        = waitInStorm + time.Second
	// In a storm a site keeps about this many connections of HTTP/1.1: enough for all that can be logged.
	connectionsKept = 2
)

// A scan that is refused comes straight back, and must be received again. So in a storm it waits for this long
// instead, or until its site gives up, and then it needs no answer.
const waitInStorm = 4 * time.Second

type storm struct {
	refusals *rate.Limiter
	seen     atomic.Pointer[time.Time]

	repeating hosts // that have had a scan refused
}

func newStorm() *storm { return &storm{refusals: rate.NewLimiter(refusalsPerSecond, refusalsAtOnce)} }

func (s *storm) countRefusal() {
	if !s.refusals.Allow() {
		s.note()
	}
}

func (s *storm) note() { s.seen.Store(new(time.Now())) }

// hosts are those that have done something within stormLasts.
type hosts struct {
	mu    sync.Mutex
	last  map[string]time.Time
	swept time.Time
}

func (h *hosts) add(r *http.Request) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last == nil {
		h.last = map[string]time.Time{}
	}
	if h.last[host] = time.Now(); time.Since(h.swept) > stormLasts {
		h.swept = time.Now()
		maps.DeleteFunc(h.last, func(_ string, last time.Time) bool { return time.Since(last) > stormLasts })
	}
}

func (h *hosts) has(host string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.last[host]) < stormLasts
}

func (s *storm) rages() bool {
	if s == nil {
		return false
	}
	seen := s.seen.Load()
	return seen != nil && time.Since(*seen) < stormLasts
}

// InStorm reports whether sites are sending far more than this node can take.
func (g *Gateway) InStorm() bool { return g.storm.rages() }

// HandshakeCost is what a host's new connection should be charged against a ration. Merely to receive
// a backlog again every second can use up a node's spare cores. A host with no part in a storm pays nothing.
func (g *Gateway) HandshakeCost(host string) int {
	if g.InStorm() && g.storm.repeating.has(host) {
		return 1
	}
	return 0
}

// patience is how long a scan may wait for its place.
func (g *Gateway) patience() time.Duration {
	if g.InStorm() {
		return waitInStorm
	}
	return waitWithin
}

// brake slows a site one of whose scans must be sent again. Many clients send again the moment that they
// are refused, whatever Retry-After says, and to keep them waiting is the only way to slow them that costs nothing.
func (g *Gateway) brake(w http.ResponseWriter, r *http.Request, s *site, late bool, arrived time.Time) {
	throttle.Narrow(r)
	if g.storm.repeating.add(r); s.stormPart.Allow() {
		g.storm.countRefusal()
	}
	if g.InStorm() && r.ProtoMajor == 1 && s.underWay.Load() > connectionsKept {
		w.Header().Set("Connection", "close")
	}
	hold := g.patience()
	if !late && g.logs.Reach().Err() != nil {
		hold = waitWithin
	}
	// Only a scan that can still count is in a hurry to try another node.
	if left := hold - time.Since(arrived); left > 0 && r.Context().Err() == nil && (late && g.InStorm() || !s.refusals.Allow()) {
		sleep.For(r.Context(), left)
	}
}

// OnceReady goes before the check of a site's token, which refuses every scan while ready fails. It holds a storm of those back.
func (g *Gateway) OnceReady(ready func() error, next http.HandlerFunc) http.HandlerFunc {
	const lookEvery = 250 * time.Millisecond
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" && ready() != nil {
			g.storm.countRefusal()
			throttle.Narrow(r)
			unchecked := g.backlogOf(unknownHome)
			room := unchecked.enter(r)
			for until := time.Now().Add(waitInStorm); room && g.InStorm() && ready() != nil && time.Now().Before(until) && sleep.For(r.Context(), lookEvery); {
				continue
			}
			unchecked.leave()
		}
		next(w, r)
	}
}
