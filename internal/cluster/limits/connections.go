package limits

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/share"
	"coastpic/internal/cluster/throttle"
)

const (
	// A whole operations centre may come from one address.
	defaultConnectionsPerAddress = 16_384
	defaultConnections           = 49_152
	// An honest client shows its token within a round trip or two, but one with a backlog calls thousands of times at once, and is slow then.
	mostStrangers = 4096
	// spareFiles are for the logs, the history and the other nodes. A process that may open few keeps half of them.
	spareFiles = 8192
	// What a connection takes in buffers and goroutines, without TLS and with it.
	plainConnectionBytes, secureConnectionBytes = 16 << 10, 56 << 10
)

// Connections keeps the server's connections within the limits. Each is charged to the holder of the last good token
// that it has shown. Until then, and once that is revoked, it is a stranger's, and is charged to its address.
type Connections struct {
	floods *rate.Limiter // of the bytes that paced holders' requests make
	limits settings.Limits
	logger *slog.Logger

	pressed, behind func() bool
	stepping        func() <-chan struct{}
	noise, unserved budgets
	handshakes      *share.Budget

	mu        sync.Mutex
	open      map[net.Conn]*connection
	all       pool
	byAddress map[string]*pool // none is empty
	memory    memory
	seating   seating
}

// pool is the connections that share a limit.
type pool struct{ strangers, known share.Account[*connection] }

type connection struct {
	net.Conn
	owner   *Connections
	address string
	noise   *share.Budget
	polls   *share.Budget
	lasting context.Context // until it is closed
	end     context.CancelFunc

	handshakeCharged atomic.Bool

	holder  string // empty for a stranger
	claims  []*share.Claim[*connection]
	unwatch func() bool // stops waiting for the token's revocation
	head    head
	seats   int // of its streams

	own     *charge          // for itself, and for what no handler has
	charges map[*charge]bool // with those of its requests; nil once it is closed
}

type connectionKey struct{}

// NewConnections takes the default for each limit that is zero.
func NewConnections(limits settings.Limits) *Connections {
	limits.Connections = cmp.Or(limits.Connections, defaultConnections)
	limits.ConnectionsPerAddress = cmp.Or(limits.ConnectionsPerAddress, defaultConnectionsPerAddress)
	limits.HolderBytes = cmp.Or(limits.HolderBytes, defaultHolderBytes)
	limits.Streams = cmp.Or(limits.Streams, defaultStreams)
	never := func() bool { return false }
	return &Connections{
		floods: rate.NewLimiter(floodBytesPerSecond, floodBytesPerSecond),
		limits: limits, open: map[net.Conn]*connection{}, byAddress: map[string]*pool{}, memory: memory{readers: map[sharedBuffer]map[*charge]bool{}},
		seating: seating{taken: map[string]int{}}, logger: slog.New(slog.DiscardHandler),
		pressed: never, behind: never, stepping: func() <-chan struct{} { return nil },
		handshakes: newHolderBudget(leastCores, handshakesAtOnce*handshakeWork),
	}
}

// YieldTo makes clients give way to a node's steps when those lack cores.
func (c *Connections) YieldTo(cores *deadline.Queue, logger *slog.Logger) {
	c.pressed = func() bool { return cores.WasStarvedWithin(pressedFor) }
	c.behind, c.stepping, c.logger = cores.IsFarBehind, cores.Stepping, logger
}

// FitOpenFiles lowers the limit to what this process can afford, and reports whether it had to.
func (c *Connections) FitOpenFiles() (most int, lowered bool) {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return c.limits.Connections, false
	}
	files := int(min(limit.Cur, math.MaxInt32))
	affordable := max(files-spareFiles, files/2)
	lowered = affordable < c.limits.Connections
	c.limits.Connections = min(c.limits.Connections, affordable)
	return c.limits.Connections, lowered
}

// Attach makes a server's connections count.
func (c *Connections) Attach(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		added := c.add(conn)
		return throttle.WithChatter(context.WithValue(ctx, connectionKey{}, added), added.awaitChatter)
	}
	server.ConnState = c.noteState
	server.DisableGeneralOptionsHandler = true // nothing would charge its requests
}

func (c *Connections) add(conn net.Conn) *connection {
	added := &connection{Conn: conn, owner: c, address: share.Address(conn.RemoteAddr().String()), charges: map[*charge]bool{}}
	added.noise, added.polls = newNoiseBudget(), newPollBudget()
	added.lasting, added.end = context.WithCancel(context.Background())
	added.meterHeads()
	c.update(func() { c.enter(added) })
	return added
}

func (c *Connections) enter(added *connection) {
	own := cmp.Or(c.byAddress[added.address], &pool{})
	c.open[added.Conn], c.byAddress[added.address] = added, own
	added.own = added.newCharge(0)
	added.holdUnhandled(0)
	c.charge(added, "")
	if own.count() > c.limits.ConnectionsPerAddress {
		c.close(own.dispensable())
	}
	if c.all.count() > c.limits.Connections {
		c.close(c.all.dispensable())
	}
	if c.all.strangers.Total() > mostStrangers {
		c.close(c.all.unluckyStranger())
	}
}

// holdUnhandled charges a connection for some bytes that no handler has, beside its own.
func (conn *connection) holdUnhandled(bytes int) {
	silent := conn.head.bytes.Load() == 0 && conn.head.aheadBytes == 0 // TLS has no buffers yet
	if _, secure := conn.Conn.(*tls.Conn); secure && !silent {
		conn.own.resize(secureConnectionBytes + bytes)
	} else {
		conn.own.resize(plainConnectionBytes + bytes)
	}
}

// ChargeUnhandled is holdUnhandled for a server's connection.
func (c *Connections) ChargeUnhandled(conn net.Conn, bytes int) {
	c.update(func() {
		if held := c.open[conn]; held != nil {
			held.holdUnhandled(bytes)
		}
	})
}

func (p *pool) count() int { return p.strangers.Total() + p.known.Total() }

// dispensable returns the connection to close. Strangers pay first, but every newcomer is one, so they keep an
// eighth of the pool against a holder that has several.
func (p *pool) dispensable() *connection {
	known, held := p.known.Greatest()
	if held > 1 && p.strangers.Total() <= max(1, p.count()/8) {
		return known
	}
	stranger, _ := p.strangers.Greatest()
	return stranger
}

// unluckyStranger returns the one to close in a crowd. Were that always the oldest, a crowd that calls again whenever it is
// closed could turn over faster than any of it shakes hands, for ever. So each time the oldest has an even chance to stay.
func (p *pool) unluckyStranger() *connection {
	for {
		oldest, _ := p.strangers.Greatest()
		if rand.N(2) == 0 {
			return oldest
		}
		for _, claim := range oldest.claims {
			claim.Keep()
		}
	}
}

func (c *Connections) noteState(conn net.Conn, state http.ConnState) {
	http2 := state != http.StateNew && state != http.StateClosed && speaksHTTP2(conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	noted := c.open[conn]
	if noted == nil {
		return // it was closed to make room
	}
	if state == http.StateClosed || state == http.StateHijacked {
		c.forget(noted)
		return
	}
	if http2 {
		noted.endHead(0)
	} else if state != http.StateActive {
		noted.expectHead()
	}
	if state == http.StateIdle && noted.holder == "" && !http2 {
		noted.own.claim.Offer() // a browser has several, and opens this one again unnoticed, but not one that is bringing a file
	}
	for _, claim := range noted.claims {
		if state == http.StateIdle {
			claim.Offer()
		} else if noted.holder != "" {
			claim.Keep()
		}
	}
}

// VouchFor charges a request's connection to the holder of the good token that it bears.
func VouchFor(r *http.Request) {
	conn, counted := r.Context().Value(connectionKey{}).(*connection)
	if !counted {
		return
	}
	c, holder := conn.owner, credential.Caller(r.Context()).Holder()
	disown := func() {
		if c.open[conn.Conn] != nil {
			c.charge(conn, "") // to close it would cut off the others behind a proxy
		}
	}
	c.update(func() {
		if c.open[conn.Conn] != nil && conn.holder != holder {
			c.charge(conn, holder)
			conn.unwatch = context.AfterFunc(UntilRevoked(r.Context()), func() { c.update(disown) })
		}
	})
}

func (c *Connections) charge(conn *connection, name string) {
	conn.release()
	conn.holder = name
	conn.own.moveTo(holder{cmp.Or(name, conn.address), name != ""})
	for _, p := range []*pool{&c.all, c.byAddress[conn.address]} {
		if name == "" {
			conn.claims = append(conn.claims, p.strangers.Claim(conn.address, conn, 1))
		} else {
			conn.claims = append(conn.claims, p.known.Claim(name, conn, 1))
		}
	}
}

func (conn *connection) release() {
	for _, claim := range conn.claims {
		claim.Release()
	}
	if conn.unwatch != nil {
		conn.unwatch()
	}
	conn.claims, conn.unwatch = nil, nil
}

func (c *Connections) forget(conn *connection) {
	conn.end()
	conn.release()
	for ch := range conn.charges {
		ch.release()
	}
	conn.charges = nil
	delete(c.open, conn.Conn)
	if c.byAddress[conn.address].count() == 0 {
		delete(c.byAddress, conn.address)
	}
}

func (c *Connections) close(conn *connection) {
	c.forget(conn)
	socket := conn.Conn
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn() // a polite goodbye could wait for a peer that does not read
	}
	_ = socket.Close()
}

// hangUp closes a connection. Nothing less is sure to end a write to a client that does not read.
func (conn *connection) hangUp() {
	conn.owner.mu.Lock()
	defer conn.owner.mu.Unlock()
	if conn.owner.open[conn.Conn] != nil {
		conn.owner.close(conn)
	}
}

type validKey struct{}

// UntilRevoked returns a context that ends when an admitted request's token is revoked.
func UntilRevoked(request context.Context) context.Context {
	if valid, admitted := request.Value(validKey{}).(context.Context); admitted {
		return valid
	}
	return context.Background()
}

// WithRevocation gives a request the context that validOf returns.
func WithRevocation(request, valid context.Context) context.Context {
	return context.WithValue(request, validKey{}, valid)
}
