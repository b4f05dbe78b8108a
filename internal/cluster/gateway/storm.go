package gateway

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A node that refuses more scans than this, for long enough, is in a storm of repeats. One election does not make one.
const (
	refusalsPerSecond, refusalsAtOnce = 25, 250
	stormLasts                        = 2 * time.Second
	// In a storm a site keeps about this many connections: enough for all that can be logged.
	connectionsKept = 2
)

// Most of a long storm is scans that are too late to change any picture. To name each of their reports would take a quarter
// of a core, so they are refused as a whole, and slowly.
const holdLateFor = 3 * time.Second

var errLateInStorm = errors.New("the node is overloaded, and this scan is already late: send all of it again later")

type storm struct {
	refusals *rate.Limiter
	seen     atomic.Pointer[time.Time]
}

func newStorm() *storm { return &storm{refusals: rate.NewLimiter(refusalsPerSecond, refusalsAtOnce)} }

func (s *storm) countRefusal() {
	if !s.refusals.Allow() {
		s.seen.Store(new(time.Now()))
	}
}

// InStorm reports whether sites are sending far more than this node can take. Merely to receive a backlog
// again every second can use up its spare cores, so it should then be slow to take new connections.
func (g *Gateway) InStorm() bool {
	seen := g.storm.seen.Load()
	return seen != nil && time.Since(*seen) < stormLasts
}
