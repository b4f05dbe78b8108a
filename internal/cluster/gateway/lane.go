package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/sleep"
)

// Limits bound what one site may ask of one node. A zero stands for the default.
type Limits struct {
	ScanBytes        int64 `json:"scan_bytes,omitempty"`         // of one body, unpacked
	ReportsPerSecond int   `json:"reports_per_second,omitempty"` // sustained; a site may save up burstSeconds of it
	ScansAtOnce      int   `json:"scans_at_once,omitempty"`      // being received, and as many being logged
	ScansWaiting     int   `json:"scans_waiting,omitempty"`      // for their turn
}

func (l Limits) orDefaults() Limits {
	return Limits{
		ScanBytes:        cmp.Or(l.ScanBytes, 16<<20),
		ReportsPerSecond: cmp.Or(l.ReportsPerSecond, 30_000),
		ScansAtOnce:      cmp.Or(l.ScansAtOnce, 8),
		ScansWaiting:     cmp.Or(l.ScansWaiting, 512),
	}
}

const (
	// Enough for a site of 10,000 tracks to send a minute again at once, beside its live traffic.
	burstSeconds = 30
	// A request costs at least as much as this many reports, since each is a write to three disks,
	// and padding costs as much as the reports that would fill it.
	leastReportsPerScan = 50
	bytesPerReport      = 512
	// longestTurn is how long a scan waits to be received. By then its site has given up on it.
	longestTurn = 4 * time.Second
	// So many of a site's refusals a second are answered at once, so that it can try another node.
	promptRefusals = 2
)

var (
	errLaneFull = errors.New("this site has too many scans under way at this node: wait for their answers, then send this one again")
	errTooFast  = errors.New("this site is sending more reports a second than its limit")
)

// lane is one site's share of a gateway. A site that floods only ever waits behind itself.
type lane struct {
	limits    Limits
	underWay  atomic.Int64
	memory    *allowance
	receiving chan struct{}
	budget    *rate.Limiter
	refusals  *rate.Limiter
}

func newLane(limits Limits) *lane {
	return &lane{
		limits:    limits,
		memory:    newAllowance(limits.ScanBytes),
		receiving: make(chan struct{}, limits.ScansAtOnce),
		budget:    rate.NewLimiter(rate.Limit(limits.ReportsPerSecond), limits.ReportsPerSecond*burstSeconds),
		refusals:  rate.NewLimiter(promptRefusals, 2*promptRefusals),
	}
}

// enter reports whether the site may have one more scan under way. Either way, the caller must leave.
func (l *lane) enter() bool {
	return l.underWay.Add(1) <= int64(l.limits.ScansAtOnce+l.limits.ScansWaiting)
}

func (l *lane) leave() { l.underWay.Add(-1) }

// awaitTurn waits until a scan may be received, and returns nil if it may not.
//
// Over HTTP/2 it may at once. A connection's streams share one window, so the bodies that waited would
// fill it, and those whose turn it was would never arrive. The site's allowance still bounds them.
func (l *lane) awaitTurn(r *http.Request) (endTurn func()) {
	if r.ProtoMajor > 1 {
		return func() {}
	}
	select {
	case l.receiving <- struct{}{}:
		return func() { <-l.receiving }
	case <-time.After(longestTurn):
	case <-r.Context().Done():
	}
	return nil
}

// pay takes a scan's cost from the site's budget, or says why the scan must be sent again.
func (l *lane) pay(cost int) error {
	if !l.budget.AllowN(time.Now(), min(cost, l.budget.Burst())) {
		return errTooFast
	}
	return nil
}

// pace holds a refusal back. Many clients send again the moment that they are refused, whatever
// Retry-After says, and to keep them waiting is the only way to slow them that costs nothing.
func (l *lane) pace(ctx context.Context, left time.Duration) {
	if left > 0 && !l.refusals.Allow() {
		sleep.For(ctx, left)
	}
}
