package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Limits bound what one site may ask of one node. A zero stands for the default.
type Limits struct {
	ScanBytes        int64 `json:"scan_bytes,omitempty"`         // of one body, unpacked
	ReportsPerSecond int   `json:"reports_per_second,omitempty"` // sustained; a site may save up burstSeconds of it
	ScansAtOnce      int   `json:"scans_at_once,omitempty"`      // being read or logged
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
	bytesPerReport      = 1024
	// A scan that has waited longer than this for its turn is not logged: its site has given up on it.
	longestWait = 2 * time.Second
)

var (
	errLaneFull = errors.New("this site has too many scans under way at this node: wait for their answers, then send this one again")
	errTooFast  = errors.New("this site is sending more reports a second than its limit")
)

// lane is one site's share of a gateway. A site that floods only ever waits behind itself.
type lane struct {
	turns   chan struct{}
	waiting atomic.Int64
	budget  *rate.Limiter
	limits  Limits
}

func newLane(limits Limits) *lane {
	return &lane{
		turns:  make(chan struct{}, limits.ScansAtOnce),
		budget: rate.NewLimiter(rate.Limit(limits.ReportsPerSecond), limits.ReportsPerSecond*burstSeconds),
		limits: limits,
	}
}

// enter waits for a turn, which leave gives back. It says how long that took.
func (l *lane) enter(ctx context.Context) (time.Duration, error) {
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > int64(l.limits.ScansWaiting) {
		return 0, errLaneFull
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, 2*longestWait)
	defer cancel()
	select {
	case l.turns <- struct{}{}:
		return time.Since(began), nil
	case <-ctx.Done():
		return 0, errLaneFull
	}
}

func (l *lane) leave() { <-l.turns }

// pay takes a scan's cost from the site's budget, or says why the scan must be sent again. To refuse
// a scan report by report it must be decoded, so a refused scan keeps its turn for a while:
// otherwise a flood of them would cost more than the scans that are logged.
func (l *lane) pay(ctx context.Context, reports int, bytes int64, waited time.Duration) error {
	cost := max(reports, leastReportsPerScan, int(bytes/bytesPerReport))
	refusal := errLaneFull
	if waited <= longestWait {
		if l.budget.AllowN(time.Now(), min(cost, l.budget.Burst())) {
			return nil
		}
		refusal = errTooFast
	}
	pause := time.Duration(cost*l.limits.ScansAtOnce) * time.Second / time.Duration(l.limits.ReportsPerSecond)
	select {
	case <-time.After(min(pause, answerWithin)):
	case <-ctx.Done():
	}
	return refusal
}
