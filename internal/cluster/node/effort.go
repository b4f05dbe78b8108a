package node

import (
	"net/http"
	"slices"
	"sync"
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
	headByteWork   = 8 * time.Nanosecond // of bytesOfHead
	answerByteWork = 2 * time.Nanosecond
	handshakeWork  = 5 * time.Millisecond // with a head that may never end, and what its connection may do before it waits
)

const (
	// pressedFor after a step was late. Were it short, a flood would make the next one late as soon as the node had caught up.
	pressedFor = 30 * time.Second
	// Sites give up on a connection after two seconds.
	longestHandshakeWait = 500 * time.Millisecond
)

// newHolderBudget is a sixteenth of the node, and at least enough for a coast's consoles that share a token.
func newHolderBudget(credit time.Duration) *share.Budget {
	return share.NewBudget(max(float64(parallel.Cores)/16, 0.2), credit)
}

// newPollBudget is several times what one console needs.
func newPollBudget() *share.Budget { return share.NewBudget(0.02, 200*time.Millisecond) }

// newNoiseBudget is one connection's. It is enough for a few of the page's files, and then for a monitor's request each second.
func newNoiseBudget() *share.Budget { return share.NewBudget(0.0003, 2*time.Millisecond) }

// budgets has one for each holder.
type budgets struct{ byHolder sync.Map }

func (b *budgets) of(holder string, create func() *share.Budget) *share.Budget {
	found, known := b.byHolder.Load(holder)
	if !known {
		found, _ = b.byHolder.LoadOrStore(holder, create())
	}
	return found.(*share.Budget)
}

// awaitNoise charges a connection and a holder for frames that carry little, or a request that no token allows.
// All strangers are one holder, whose name is empty.
func (conn *connection) awaitNoise(holder string, work time.Duration) {
	common := conn.owner.noise.of(holder, func() *share.Budget { return newHolderBudget(250 * time.Millisecond) })
	conn.pause(share.Budgets{common, conn.noise}.Spend(work))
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
	conn.awaitNoise(holder, time.Duration(frames)*frameWork)
}

func workOf(r *http.Request) time.Duration {
	return requestWork + time.Duration(bytesOfHead(r))*headByteWork
}

// noteServed says that a request is no noise.
func noteServed(r *http.Request) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.served = true
	}
}

// awaitHandshake is for one that no ration counts. Nothing shows yet whose it is, so all wait alike, and only a little.
func (conn *connection) awaitHandshake() {
	if conn == nil {
		return
	}
	conn.handshakeCharged.Store(true)
	if wait := conn.owner.handshakes.Spend(handshakeWork); conn.owner.pressed() {
		conn.pause(min(wait, longestHandshakeWait))
	}
}

// refundHandshake is for a site, which may open a connection for each scan. The gateway says when those are too many.
func refundHandshake(r *http.Request) {
	if conn, counted := r.Context().Value(connectionKey{}).(*connection); counted && conn.handshakeCharged.Swap(false) {
		conn.owner.handshakes.Spend(-handshakeWork)
	}
}

// polled are the routes that every console asks every few seconds. It leaves a node whose alerts are slow to come.
var polled = []string{"GET /v1/alerts", "GET /v1/zones", "GET /v1/notes", "GET /v1/acts", "GET /v1/lost", "GET /v1/sites", "GET /v1/nodes", "GET /v1/regions"}

// budgeted charges a route's requests to their holder. That has a second budget at this route alone, so that consoles which
// share a token can still search while one of them asks for much of the past. For its polls each connection has a third.
func (g *guard) budgeted(next http.HandlerFunc) http.HandlerFunc {
	var route budgets
	return func(w http.ResponseWriter, r *http.Request) {
		holder := credential.Caller(r.Context()).Holder()
		all := share.Budgets{
			g.spent.of(holder, func() *share.Budget { return newHolderBudget(2 * time.Second) }),
			route.of(holder, func() *share.Budget { return share.NewBudget(0.1, 500*time.Millisecond) }),
		}
		if conn, counted := r.Context().Value(connectionKey{}).(*connection); counted && slices.Contains(polled, r.Pattern) {
			all = append(all, conn.polls)
		}
		next(w, r.WithContext(share.WithBudgets(r.Context(), all)))
	}
}

// overdrawnFor returns how long a read must wait for its budgets.
func overdrawnFor(r *http.Request) time.Duration {
	if conn, counted := r.Context().Value(connectionKey{}).(*connection); counted && conn.owner.pressed() {
		return share.Charge(r.Context(), 0)
	}
	return 0
}

// timed is for a route whose handler waits for nothing before it answers, and has much to do.
func timed(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer share.ChargeSince(r.Context(), time.Now())
		next(w, r)
	}
}

// pressed reports whether the node has lately had no cores to spare.
func (n *node) pressed() bool { return n.cores.WasLateWithin(pressedFor) }
