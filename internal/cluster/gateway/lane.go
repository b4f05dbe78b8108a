package gateway

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/bearing"
)

// Limits bound what one site may ask of one node. A zero stands for the default.
type Limits struct {
	ScanBytes        int64 `json:"scan_bytes,omitempty"`         // of one body, unpacked
	ReportsPerSecond int   `json:"reports_per_second,omitempty"` // sustained; a site may save up burstSeconds of it
	ScansAtOnce      int   `json:"scans_at_once,omitempty"`      // being received or logged, and half as many of a backlog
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
	// To decode a site's scans may take a quarter of a core, and so may to unpack them. It may save up some seconds of that, and of its limit on text.
	decodingShare, credit = 4, 10 * time.Second
	// So many seconds of its part in a storm may a site save up.
	stormPartSeconds = 4
	// So many of a site's refusals a second are answered at once, so that it can try another node.
	promptRefusals = 2
	// No limit on reports may cost a call for help, so calls have their own. It is far more than a radio channel carries.
	callsPerSecond = 1000
	// Twice what a sector accepts, so that a backlog can go too.
	bearingsPerSecond = 2 * bearing.MostLabels
)

var (
	errLaneFull     = errors.New("this site has too many scans under way at this node: wait for their answers, then send this one again")
	errTooDear      = errors.New("this site's scans take too long to read: write its numbers plainly, or send them in binary")
	errTooWordy     = errors.New("this site is sending more text a second than its limit")
	errManyCalls    = errors.New("this site is sending more calls a second than any radio hears: send the scan again")
	errManyBearings = errors.New("this site is sending more bearings a second than its limit")
	errTooFast      = errors.New("this site is sending more reports a second than its limit")
)

// lane is one site's share of a gateway. A site that floods only ever waits behind itself.
type lane struct {
	limits    Limits
	underWay  atomic.Int64
	memory    *allowance
	budget    *rate.Limiter
	calls     *rate.Limiter
	unsound   *rate.Limiter // the calls that are made of its unsound reports
	bearings  *rate.Limiter
	refusals  *rate.Limiter // that are answered at once
	stormPart *rate.Limiter // of its refusals, those that count towards a storm

	decoding   sync.Mutex // one scan at a time, so that a site never has more than a core
	work, text debt

	longText, lateLongText, repeatedLongText debt // that has not been accepted
}

func newLane(limits Limits) *lane {
	return &lane{
		limits:    limits,
		memory:    newAllowance(limits.ScanBytes),
		stormPart: rate.NewLimiter(rate.Limit(limits.ScansAtOnce), limits.ScansAtOnce*stormPartSeconds),
		budget:    rate.NewLimiter(rate.Limit(limits.ReportsPerSecond), limits.ReportsPerSecond*burstSeconds),
		calls:     rate.NewLimiter(callsPerSecond, callsPerSecond*burstSeconds),
		unsound:   rate.NewLimiter(callsPerSecond, callsPerSecond*burstSeconds),
		bearings:  rate.NewLimiter(bearingsPerSecond, bearingsPerSecond*burstSeconds),
		refusals:  rate.NewLimiter(promptRefusals, 2*promptRefusals),
	}
}

// enter reports whether the site may have one more scan under way. Either way, the caller must leave.
func (l *lane) enter() bool {
	return l.underWay.Add(1) <= int64(l.limits.ScansAtOnce+l.limits.ScansWaiting)
}

func (l *lane) leave() { l.underWay.Add(-1) }

// pay takes a scan's cost from the site's budget, or says why the scan must be sent again.
func (l *lane) pay(cost int) error {
	if !l.budget.AllowN(time.Now(), min(cost, l.budget.Burst())) {
		return errTooFast
	}
	return nil
}

// owes says why a site's debts keep a scan from being read, if they do. The budget alone bounds what small ones can cost.
func (l *lane) owes(bodyBytes int) error {
	const smallBytes = 2 << 10
	switch {
	case bodyBytes <= smallBytes:
	case l.work.over(credit):
		return errTooDear
	case l.text.over(credit):
		return errTooWordy
	}
	return nil
}

// decode runs work that reads one of the site's scans, and charges the site for it.
func (l *lane) decode(work func()) {
	l.decoding.Lock()
	defer l.decoding.Unlock()
	l.work.spend(work)
}
