package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// While a sector gives no verdicts, each body that is read is thrown away, and takes cores from the replica that is trying to
// start. So in a storm its scans wait unread, but for a few that find out whether it answers again.
const (
	stalledAfter    = time.Second
	probesPerSecond = 10
	probeAgain      = 500 * time.Millisecond
)

var errStalled = errors.New("the site's sector is giving no verdicts at this node: send the scan again, to another node if you can")

// stall is whether one sector has lately answered this gateway.
type stall struct {
	probes *rate.Limiter

	mu               sync.Mutex
	answered, failed time.Time
	ended            chan struct{} // nil unless somebody waits
}

func (g *Gateway) stallOf(home int) *stall {
	s, known := g.stalls.Load(home)
	if !known {
		s, _ = g.stalls.LoadOrStore(home, &stall{probes: rate.NewLimiter(probesPerSecond, 1)})
	}
	return s.(*stall)
}

func (s *stall) note(answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !answered {
		s.failed = time.Now()
		return
	}
	if s.answered = time.Now(); s.ended != nil {
		close(s.ended)
		s.ended = nil
	}
}

// end returns a channel that is closed by the sector's next verdict, or nil if that is not stalled. It is until its first.
func (s *stall) end() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	stopped := s.failed.After(s.answered) && time.Since(s.answered) >= stalledAfter && time.Since(s.failed) <= stormLasts
	if !stopped && !s.answered.IsZero() {
		return nil
	}
	if s.ended == nil {
		s.ended = make(chan struct{})
	}
	return s.ended
}

// await reports whether a scan is worth reading, now or within longestWait.
func (s *stall) await(ctx context.Context) bool {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < longestWait; {
		ended := s.end()
		if ended == nil || s.probes.Allow() {
			return true
		}
		select {
		case <-ended:
		case <-time.After(probeAgain):
		case <-ctx.Done():
		}
	}
	return false
}
