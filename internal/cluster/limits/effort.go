package limits

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/share"
	"coastpic/internal/sleep"
	"coastpic/internal/tracking/parallel"
)

// Go has no priorities, so a client with a hundred busy connections or requests gets as much of a node as a hundred steps would.
// Its work is therefore charged to budgets of processor time, and beyond those it is made to wait.
//
// Frames that carry little are always bounded, since no honest client sends many.
// Handshakes and requests are bounded only while the node is pressed: otherwise they take nothing from anybody.

// What the standard library spends, where it cannot be timed. These are from profiles.
const (
	frameWork      = 20 * time.Microsecond
	requestWork    = 250 * time.Microsecond
	writeWork      = 10 * time.Microsecond
	headByteWork   = 8 * time.Nanosecond // of bytesOfHead
	answerByteWork = 2 * time.Nanosecond
	handshakeWork  = 5 * time.Millisecond // with a head that may never end, and what its connection may do before it waits
)

const (
	// pressedFor after a step was late for want of cores. Were it short, a flood would make the next one late as soon as the node had caught up.
	pressedFor = 30 * time.Second
	// Sites give up on a connection after two seconds.
	longestHandshakeWait = 500 * time.Millisecond
	// crowdOfStreams is more than a coast's consoles have, even before the node has missed those that they left in an outage.
	crowdOfStreams = 1000
)

// What a coast's 400 consoles need of one node, if they share a token and all come back at once.
const (
	leastCores, readCores, pollCores = 0.2, 0.5, 1
	watchCredit                      = 4 * time.Second
)

// newHolderBudget is a sixteenth of the node, and at least some cores.
func newHolderBudget(cores float64, credit time.Duration) *share.Budget {
	return share.NewBudget(max(float64(parallel.Cores)/16, cores), credit)
}

func holderBudget(cores float64) func() *share.Budget {
	return func() *share.Budget { return newHolderBudget(cores, watchCredit) }
}

// newLane has room for a coast's compact streams, even if steps never pause.
func (c *Connections) newLane() *share.Lane {
	return &share.Lane{Budget: newHolderBudget(leastCores, 200*time.Millisecond), Stepping: c.stepping}
}

// newPollBudget is several times what one console needs.
func newPollBudget() *share.Budget { return share.NewBudget(0.02, 200*time.Millisecond) }

// newNoiseBudget is one connection's. It is enough for a few of the page's files, and then for a monitor's request each second.
func newNoiseBudget() *share.Budget { return share.NewBudget(0.0003, 2*time.Millisecond) }

// byHolder has one for each holder. All strangers are one, whose name is empty.
type byHolder[T any] struct{ all sync.Map }

type budgets = byHolder[share.Budget]

func (b *byHolder[T]) of(holder string, create func() *T) *T {
	found, known := b.all.Load(holder)
	if !known {
		found, _ = b.all.LoadOrStore(holder, create())
	}
	return found.(*T)
}

// awaitUnserved charges a connection and a holder for a request that no token allows.
func (conn *connection) awaitUnserved(holder string, work time.Duration) {
	conn.pause(share.Budgets{conn.owner.unserved.of(holder, holderBudget(leastCores)), conn.noise}.Spend(work))
}

// pause ends early if the connection is closed, since what it holds is then in no account.
func (conn *connection) pause(wait time.Duration) {
	if wait > 0 {
		sleep.For(conn.lasting, wait)
	}
}

// awaitChatter is a throttle.Chatter.
func (conn *connection) awaitChatter(frames int) {
	conn.owner.mu.Lock()
	holder := conn.holder
	conn.owner.mu.Unlock()
	common := conn.owner.noise.of(holder, func() *share.Budget { return newHolderBudget(leastCores, 250*time.Millisecond) })
	conn.pause(share.Budgets{common, conn.noise}.Spend(time.Duration(frames) * frameWork))
}

func workOf(r *http.Request) time.Duration {
	return requestWork + time.Duration(bytesOfHead(r))*headByteWork
}

// NoteServed says that a request is no noise.
func NoteServed(r *http.Request) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.served = true
	}
}

// awaitHandshake is for one that no ration counts. Nothing shows yet whose it is, so all wait alike, and only a little.
func (conn *connection) awaitHandshake() {
	if conn != nil && conn.owner.pressed() {
		conn.handshakeCharged.Store(true)
		conn.pause(min(conn.owner.handshakes.Spend(handshakeWork), longestHandshakeWait))
	}
}

// RefundHandshake is for a site, which may open a connection for each scan. The gateway says when those are too many.
func RefundHandshake(r *http.Request) {
	if conn, counted := r.Context().Value(connectionKey{}).(*connection); counted && conn.handshakeCharged.Swap(false) {
		conn.owner.handshakes.Spend(-handshakeWork)
	}
}

// polled are the routes that every console asks every few seconds, and the one by which a node without a replica passes that on.
// A console leaves a node whose alerts are slow to come.
var polled = []string{
	"GET /v1/alerts", "GET /v1/zones", "GET /v1/notes", "GET /v1/acts", "GET /v1/lost", "GET /v1/sites", "GET /v1/nodes", "GET /v1/regions",
	"GET /v1/bearings", "GET /v1/sectors/{sector}/watch",
}

// Streamed are the routes that stay open, and send pictures.
var Streamed = []string{"GET /v1/watch", "GET /v1/view"}

// Effort holds each holder's budgets of processor time.
type Effort struct{ spent, polled, streamed budgets }

// Budgeted charges a route's requests to their holder, whose polls, streams and other reads have a budget each. It has a smaller one at
// this route alone, so that consoles which share a token can still search while one of them asks for much of the past.
func (e *Effort) Budgeted(next http.HandlerFunc) http.HandlerFunc {
	var route budgets
	var streams byHolder[atomic.Int64]
	var lanes byHolder[share.Lane]
	return func(w http.ResponseWriter, r *http.Request) {
		conn, counted := r.Context().Value(connectionKey{}).(*connection)
		if !counted {
			next(w, r)
			return
		}
		holder, c := credential.Caller(r.Context()).Holder(), conn.owner
		sendBy(r, lanes.of(holder, c.newLane))
		all, inForce := share.Budgets{route.of(holder, func() *share.Budget { return share.NewBudget(0.1, 500*time.Millisecond) })}, c.pressed
		switch {
		case slices.Contains(polled, r.Pattern):
			all = append(all, e.polled.of(holder, holderBudget(pollCores)), conn.polls)
		case slices.Contains(Streamed, r.Pattern):
			open := streams.of(holder, func() *atomic.Int64 { return new(atomic.Int64) })
			open.Add(1)
			defer open.Add(-1)
			// A coast's consoles that read JSON take 2.5 cores. They lose pictures only once those are too late anyway.
			inForce = func() bool { return c.pressed() && (open.Load() > crowdOfStreams || c.behind()) }
			all = append(all, e.streamed.of(holder, holderBudget(leastCores)))
		default:
			all = append(all, e.spent.of(holder, holderBudget(readCores)))
		}
		next(w, r.WithContext(share.WithBudgets(r.Context(), all, inForce)))
	}
}

// Timed is for a route whose handler waits for nothing before it answers, and has much to do.
func Timed(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer share.ChargeSince(r.Context(), time.Now())
		next(w, r)
	}
}
