// Package gateway takes sites' scans, logs each in its home sector, and answers with the verdicts.
// It keeps nothing that matters: any node's gateway can take any site's next scan.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/throttle"
	"coastpic/internal/coast"
	"coastpic/internal/pose"
	"coastpic/internal/sector"
)

const (
	// waitWithin is how long a scan waits in the queue, and answerWithin how long for its verdicts.
	// That outlasts a change of leader, yet leaves a site time to try another node.
	waitWithin   = time.Second
	answerWithin = 1500 * time.Millisecond
	// A late scan may wait only while the node holds less than this, and so the longest backlog leaves
	// room for scans that can still count. It is about one of each site.
	mostWaitingBytes = mostHeldBytes / 4
	// A scan that is only just late is no sign of a backlog, and should not wait behind one.
	backlogAfterMs = 2 * sector.LateAfterMs
	// A site whose link has been down sends a burst of late scans. So few reports cost the steps next to nothing, and need not wait for them.
	fewLatePerSecond, fewLateAtOnce = 2_000, 32_000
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
	// Cores, if set, is the node's queue of work. A late scan changes no picture, and gives way to what does.
	Cores *deadline.Queue
	// Spared, if set, says whether a sector's backlog is left to the other nodes, since this one is late with its steps and another runs none.
	Spared func(home int) bool
	// LimitsOf, if set, gives what administrators have allowed a site.
	LimitsOf func(site string) api.Limits
	// KindOf, if set, gives a site's kind. Without it, every scan with an origin is taken for a radar's.
	KindOf func(site string) coast.Kind
	// ClockDoubtMs, if set, says how far the log's clock may be behind.
	ClockDoubtMs func() int64
	// Vocabulary, if set, gives that of the acknowledgements.
	Vocabulary func() int64

	logs       Logs
	limits     Limits
	bounds     coast.Bounds
	sites      sync.Map // of *site, by id
	stalls     sync.Map // of *stall, by sector
	backlogs   sync.Map // of *backlog, by sector
	queue      queue
	storm      *storm
	fewLate    *rate.Limiter // of reports
	departures departures
	metrics    metrics

	heldBytes atomic.Int64 // of all the scans that are not yet decoded
}

// New returns a gateway.
func New(logs Logs, bounds coast.Bounds, limits Limits, registry prometheus.Registerer) *Gateway {
	g := &Gateway{logs: logs, bounds: bounds, limits: limits.orDefaults(), storm: newStorm(), fewLate: rate.NewLimiter(fewLatePerSecond, fewLateAtOnce)}
	g.queue.perSite, g.queue.nowMs, g.queue.storm = g.limits.ScansAtOnce, logs.NowMs, g.storm
	g.metrics = newMetrics(g, registry)
	return g
}

type site struct {
	id string
	// A backlog has a door of its own, so that it holds up no scan that can still count.
	timely, late door
	*lane
	share
	tally
	passenger
}

func (g *Gateway) site(id string) *site {
	s, known := g.sites.Load(id)
	if !known {
		timelyAtOnce := func() int { return g.limits.ScansAtOnce }
		s, _ = g.sites.LoadOrStore(id, &site{id: id, lane: newLane(g.limits), timely: door{width: timelyAtOnce}, late: door{width: g.lateAtOnce}})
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
	s, arrived := g.site(siteID), time.Now()
	defer s.leave()
	late, endTurn, refusal := g.awaitTurn(r, s)
	defer endTurn() // after any refusal has been held back, or the next scan would be read only to be refused too
	if refusal == nil {
		refusal = g.takeBody(w, r, s, late, memory, ack)
	}
	mustRetry := ack.Counts.Retry > 0
	if refusal != nil {
		if !errors.Is(refusal.error, errEmptyUnlogged) {
			s.countUnusable(refusal.Error())
		}
		mustRetry = refusal.status == http.StatusServiceUnavailable && !errors.Is(refusal.error, errBacklogFull) // which is not to be held
	}
	if mustRetry {
		g.brake(w, r, s, late, arrived)
	}
	return refusal
}

// awaitTurn waits until a scan may be received, and says whether its head shows it to be late. Whatever it returns, the caller must end the turn.
func (g *Gateway) awaitTurn(r *http.Request, s *site) (late bool, endTurn func(), _ *unusable) {
	endTurn = func() {}
	if !s.enter() {
		return false, endTurn, &unusable{http.StatusServiceUnavailable, errLaneFull}
	}
	timeMs, err := peekTimeMs(r)
	if err != nil {
		return false, endTurn, &unusable{http.StatusServiceUnavailable, err}
	}
	if late = timeMs != 0 && timeMs < g.logs.NowMs()-backlogAfterMs; !late {
		endTurn, refusal := s.timely.pass(r)
		return false, endTurn, refusal
	}
	home, _ := g.logs.Home(s.id)
	backlog := g.backlogOf(home)
	if !backlog.enter(r) {
		backlog.leave()
		return true, endTurn, &unusable{http.StatusServiceUnavailable, errBacklogFull}
	}
	leaveDoor, refusal := s.late.pass(r)
	return true, func() { leaveDoor(); backlog.leave() }, refusal
}

// lateAtOnce is how many of one site's late scans may be read and unanswered.
func (g *Gateway) lateAtOnce() int {
	if g.heldBytes.Load() > mostWaitingBytes {
		return 1
	}
	return max(1, g.limits.ScansAtOnce/2) // the rest of its places in the queue are for scans that can still count
}

func (g *Gateway) takeBody(w http.ResponseWriter, r *http.Request, s *site, late bool, memory *charge, ack *api.Acknowledgement) *unusable {
	home, known := g.logs.Home(s.id)
	if !known {
		// Its token was issued for a known site, so this node has probably yet to hear of it.
		return &unusable{http.StatusServiceUnavailable, fmt.Errorf("this node knows no site %q: send the scan again, and if this lasts, ask the administrator", s.id)}
	}
	// A node that is cut off must say so at once, while the scan can still count at another.
	refusedAtOnce := !late && g.logs.Reach().Err() != nil && s.refusals.Tokens() >= 1
	if g.InStorm() && throttle.CanWait(r) && !refusedAtOnce && !g.stallOf(home).await(r.Context()) {
		return &unusable{http.StatusServiceUnavailable, errStalled}
	}
	memory.site = s.memory
	body := &buffer{charge: memory, node: &g.heldBytes}
	defer body.release()
	skim, reports, refusal := g.receive(w, r, body)
	if refusal == nil {
		refusal = g.takeInTurn(r.Context(), s, home, body, skim, reports, ack)
	}
	if g.Vocabulary != nil {
		ack.Vocabulary = g.Vocabulary()
	}
	memory.reduceTo(answerBytes(ack))
	return refusal
}

// takeInTurn reads and delivers a scan if the queue has room for it soon, and otherwise refuses it unread.
func (g *Gateway) takeInTurn(ctx context.Context, s *site, home int, body *buffer, skim api.Skim, reports int, ack *api.Acknowledgement) *unusable {
	c := &claim{share: &s.share, timeMs: skim.TimeMs(), reports: min(max(reports, leastReportsPerScan, len(skim.Data)/bytesPerReport), mostPerScan)}
	delayMs := g.logs.NowMs() - c.timeMs
	if err := g.admit(ctx, s, c, len(skim.Data)); err != nil {
		if g.logs.Reach().Err() != nil {
			g.stallOf(home).note(false)
		}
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
	var sound *api.Scan
	var refusal *unusable
	s.decode(func() { sound, refusal = g.read(&room.scan, skim, reports, s.id, ack) })
	if body.release(); refusal != nil {
		return refusal
	}
	if err := g.deliverCalls(s.lane, home, &room.scan, ack); err != nil {
		if refusal = (&unusable{http.StatusServiceUnavailable, err}); !errors.Is(err, errManyCalls) { // the reports would turn late while the calls wait
			return refusal
		}
	}
	g.deliverBearings(s, home, &room.scan, ack)
	if sound == nil && len(room.scan.Tracks) == 0 { // it has only calls or bearings, which say nothing of the site's waters
		if len(room.scan.Bearings) > 0 {
			s.noteTiming(&room.scan, g.logs.NowMs())
			s.hear(whyUncounted(ack, checkTimely(delayMs)), g.logs.NowMs())
			s.count(delayMs, ack)
		}
		return refusal
	}
	s.noteTiming(&room.scan, g.logs.NowMs())
	return cmp.Or(g.takeReports(s, home, c, sound, delayMs, ack), refusal)
}

// takeReports delivers the sound part of a scan, which is nil if there is none.
func (g *Gateway) takeReports(s *site, home int, c *claim, sound *api.Scan, delayMs int64, ack *api.Acknowledgement) *unusable {
	ration := s.longTextRation(c.counted.late > 0)
	if sound != nil { // the log and history hold the text of reports that the sector refuses, too
		if err := ration.pay(sound); err != nil {
			retryAll(labelsOf(sound.Tracks), err, ack)
			s.count(delayMs, ack)
			return nil
		}
		s.text.add(time.Duration(sound.TextBytes()) * time.Second / time.Duration(g.textBytesPerSecond(s.id)))
	}
	limit := answerWithin
	if c.waited {
		// The logs are working through a full queue. To give up on them would only have this logged twice.
		limit *= 2
	}
	uncounted := g.deliver(s, ration, home, sound, limit, ack)
	s.hear(uncounted, g.logs.NowMs())
	if sound != nil && len(sound.Tracks) > 0 {
		g.stallOf(home).note(ack.Counts.Retry < len(sound.Tracks))
	}
	s.count(delayMs, ack)
	if errors.Is(uncounted, errEmptyUnlogged) { // or a site with an empty sea would stay at a node that cannot reach its sector
		return &unusable{http.StatusServiceUnavailable, uncounted}
	}
	return nil
}

func (g *Gateway) textBytesPerSecond(site string) int {
	if g.LimitsOf == nil {
		return sector.DefaultLimits.TextBytes
	}
	// A lower limit is the sector's to enforce: it says `invalid`, which ends the matter, where this could only say `retry`.
	return max(g.LimitsOf(site).TextBytes, sector.DefaultLimits.TextBytes)
}

// read decodes a scan, and returns the part of it that is worth logging, or nil. It adds the verdicts on the rest to ack.
func (g *Gateway) read(scan *api.Scan, skim api.Skim, reports int, siteID string, ack *api.Acknowledgement) (*api.Scan, *unusable) {
	if refusal := decode(scan, skim, reports, siteID); refusal != nil {
		return nil, refusal
	}
	var kind coast.Kind
	if scan.Origin != nil && g.KindOf != nil {
		kind = g.KindOf(siteID)
	}
	sound, err := sector.Screen(g.bounds, pose.Allow(scan, kind), ack)
	if err != nil {
		return nil, &unusable{http.StatusBadRequest, err}
	}
	return sound, nil
}

// admit waits for a place in the queue, or says why the scan must be sent again.
func (g *Gateway) admit(request context.Context, s *site, c *claim, bodyBytes int) error {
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
	err := s.owes(bodyBytes)
	if err == nil && g.mustGiveWay(c) {
		err = g.Cores.GiveWay(request, deadline.In(deadline.LateRecord))
	}
	if err == nil { // only now, or a site's budget would go on scans that it had to send again
		err = s.pay(c.reports)
	}
	if err != nil {
		g.queue.leave(c, true)
	}
	return err
}

func (g *Gateway) mustGiveWay(c *claim) bool {
	return c.counted.late > 0 && g.Cores != nil && !g.InStorm() && !g.fewLate.AllowN(time.Now(), c.reports)
}
