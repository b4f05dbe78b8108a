// Package gateway takes sites' scans, logs each in its home sector, and answers with the verdicts.
// It keeps nothing that matters: any node's gateway can take any site's next scan.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/cluster/process"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

const (
	// waitWithin is how long a scan waits in the queue, and answerWithin how long for its verdicts.
	// That outlasts a change of leader, yet leaves a site time to try another node.
	waitWithin   = time.Second
	answerWithin = 1500 * time.Millisecond
	// A late scan may wait only while the node holds less than this, and so the longest backlog leaves
	// room for scans that can still count. It is about a second's work.
	mostWaitingBytes = mostHeldBytes / 8
)

// Logs is the sectors' logs, as a gateway sees them.
type Logs interface {
	// Home returns the sector that gives a site's verdicts.
	Home(site string) (index int, known bool)
	// NowMs is the logs' clock, which this machine's may be far from.
	NowMs() int64
	// Reach returns a context that has ended, or will, if this node is cut off from most others.
	Reach() context.Context
	// Judge returns one verdict for each report, once the scan is durable. After an error it may or may not be in the log.
	Judge(ctx context.Context, home int, scan *api.Scan) ([]sector.Judgement, error)
}

// Gateway answers POST /v1/scans.
type Gateway struct {
	logs    Logs
	limits  Limits
	bounds  coast.Bounds
	sites   sync.Map // of *site, by id
	queue   queue
	storm   *storm
	usage   process.Usage
	metrics metrics

	heldBytes atomic.Int64 // of all the scans that are not yet decoded
}

// New returns a gateway.
func New(logs Logs, bounds coast.Bounds, limits Limits, registry prometheus.Registerer) *Gateway {
	g := &Gateway{logs: logs, bounds: bounds, limits: limits.orDefaults(), storm: newStorm()}
	g.queue.perSite, g.queue.nowMs = g.limits.ScansAtOnce, logs.NowMs
	g.metrics = newMetrics(g, registry)
	return g
}

type site struct {
	id string
	*lane
	share
	tally
}

func (g *Gateway) site(id string) *site {
	s, known := g.sites.Load(id)
	if !known {
		s, _ = g.sites.LoadOrStore(id, &site{id: id, lane: newLane(g.limits)})
	}
	return s.(*site)
}

// unusable is a request that is refused as a whole.
type unusable struct {
	status int
	error
}

// Post takes a scan from a client that has proved to be the site.
func (g *Gateway) Post(w http.ResponseWriter, r *http.Request, siteID string) {
	began := time.Now()
	ack, memory := &api.Acknowledgement{}, &charge{}
	defer memory.reduceTo(0)
	status := http.StatusOK
	if refusal := g.take(w, r, siteID, memory, ack); refusal != nil {
		status, ack.Error = refusal.status, refusal.Error()
	} else if ack.Counts.Retry > 0 {
		status = http.StatusServiceUnavailable
	}
	g.metrics.observe(status, time.Since(began))
	if status == http.StatusServiceUnavailable && r.Context().Err() != nil {
		panic(http.ErrAbortHandler) // the site has gone, or the node is stopping: either way it sends the scan again
	}
	acknowledge(w, r, status, ack)
}

func (g *Gateway) take(w http.ResponseWriter, r *http.Request, siteID string, memory *charge, ack *api.Acknowledgement) *unusable {
	home, known := g.logs.Home(siteID)
	if !known {
		// Its token was issued for a known site, so this node has probably yet to hear of it.
		return &unusable{http.StatusServiceUnavailable, fmt.Errorf("this node knows no site %q: send the scan again, and if this lasts, ask the administrator", siteID)}
	}
	s, arrived := g.site(siteID), time.Now()
	defer s.leave()
	var endTurn func()
	if s.enter() {
		endTurn = s.awaitTurn(r)
	}
	if endTurn == nil {
		return &unusable{http.StatusServiceUnavailable, errLaneFull}
	}
	memory.site = s.memory
	body := &buffer{charge: memory, node: &g.heldBytes}
	defer body.release()
	skim, reports, refusal := g.receive(w, r, body)
	if endTurn(); refusal == nil {
		refusal = g.takeInTurn(r.Context(), s, home, body, skim, reports, ack)
	}
	body.release()
	memory.reduceTo(answerBytes(ack))
	mustRetry := ack.Counts.Retry > 0
	if refusal != nil {
		s.countUnusable(refusal.Error())
		mustRetry = refusal.status == http.StatusServiceUnavailable
	}
	if mustRetry {
		if g.storm.countRefusal(); g.InStorm() && s.underWay.Load() > connectionsKept && r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close")
		}
		hold := waitWithin
		if g.logs.Reach().Err() == nil {
			hold = g.patience()
		}
		s.pace(r.Context(), hold-time.Since(arrived))
	}
	return refusal
}

// takeInTurn reads and delivers a scan if the queue has room for it soon, and otherwise refuses it unread.
func (g *Gateway) takeInTurn(ctx context.Context, s *site, home int, body *buffer, skim api.Skim, reports int, ack *api.Acknowledgement) *unusable {
	c := &claim{share: &s.share, timeMs: skim.TimeMs(), reports: min(max(reports, leastReportsPerScan, len(skim.Data)/bytesPerReport), mostPerScan)}
	delayMs := g.logs.NowMs() - c.timeMs
	if err := g.admit(ctx, s, c); err != nil {
		if ctx.Err() != nil { // nobody would read the labels
			return &unusable{http.StatusServiceUnavailable, err}
		}
		if retryAll(skim.Labels(), err, ack); ack.Counts.Retry == 0 {
			return &unusable{http.StatusServiceUnavailable, err}
		}
		s.count(delayMs, ack)
		return nil
	}
	defer func() { g.queue.leave(c, ack.Counts.Retry > 0) }()
	room := rooms.Get().(*room)
	defer room.giveBack()
	sound, refusal := g.read(&room.scan, skim, reports, s.id, ack)
	if body.release(); refusal != nil {
		return refusal
	}
	limit := answerWithin
	if c.waited {
		// The logs are working through a full queue. To give up on them would only have this logged twice.
		limit *= 2
	}
	s.hear(g.deliver(home, sound, limit, ack), g.logs.NowMs())
	s.count(delayMs, ack)
	return nil
}

// read decodes a scan, and returns the part of it that is worth logging, or nil. It adds the verdicts on the rest to ack.
func (g *Gateway) read(scan *api.Scan, skim api.Skim, reports int, siteID string, ack *api.Acknowledgement) (*api.Scan, *unusable) {
	if refusal := decode(scan, skim, reports, siteID); refusal != nil {
		return nil, refusal
	}
	sound, err := sector.Screen(g.bounds, scan, ack)
	if err != nil {
		return nil, &unusable{http.StatusBadRequest, err}
	}
	return sound, nil
}

// admit waits for a place in the queue, or says why the scan must be sent again.
func (g *Gateway) admit(request context.Context, s *site, c *claim) error {
	reach, patience := g.logs.Reach(), g.patience()
	if reach.Err() != nil {
		return context.Cause(reach)
	}
	if c.timeMs < g.logs.NowMs()-sector.LateAfterMs && g.heldBytes.Load() > mostWaitingBytes {
		patience = 0
	}
	waiting, stopWaiting := context.WithTimeout(reach, patience)
	defer stopWaiting()
	defer context.AfterFunc(request, stopWaiting)()
	if err := g.queue.enter(waiting, c); err != nil {
		return cmp.Or(context.Cause(reach), err)
	}
	// Only now, or a site's budget would go on scans that it had to send again.
	err := s.pay(c.reports)
	if err != nil {
		g.queue.leave(c, true)
	}
	return err
}
