package node

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/share"
	"coastpic/internal/cluster/throttle"
)

// A request holds its headers until it ends, and an answer stays in memory until it is read. Neither need cost
// the client more than a few bytes, and the client chooses when they end. So both are charged to it.
const (
	strangersBytes = 48 << 20
	holdersBytes   = 96 << 20
	// exchangeBytes is for a goroutine, its buffers and the server's record of a stream.
	exchangeBytes = 16 << 10
	// The guard and the gateway bound how many requests a token has in hand, which is bound enough for ordinary ones.
	ordinaryHeadBytes = 4 << 10
	headerLineBytes   = 64

	// A link of 20 kbit/s takes a piece in time.
	pieceBytes  = 128 << 10
	pieceWithin = time.Minute
	// lastWordWithin is for the answer to a request that has revoked its own token.
	lastWordWithin = 3 * time.Second
)

// memory keeps what some exchanges hold within a bound, by hanging up on whoever holds most.
type memory struct {
	limitBytes int

	mu      sync.Mutex
	account share.Account[*holding]
	sending map[*byte]bool // so that a picture which many are being sent is charged once
}

type holding struct {
	request context.Context
	claim   *share.Claim[*holding]
}

func newMemory(limitBytes int) *memory {
	return &memory{limitBytes: limitBytes, sending: map[*byte]bool{}}
}

// hold charges some bytes and a buffer, which may be empty, until release is called.
func (m *memory) hold(request context.Context, holder string, bytes int, buffer []byte) (release func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var charged *byte
	if len(buffer) > 0 && !m.sending[&buffer[0]] {
		charged, bytes = &buffer[0], bytes+len(buffer)
		m.sending[charged] = true
	}
	h := &holding{request: request}
	h.claim = m.account.Claim(holder, h, bytes)
	for m.account.Total() > m.limitBytes {
		oldest, _ := m.account.Greatest()
		if oldest == h { // one answer may be of any size
			break
		}
		oldest.claim.Release()
		hangUp(oldest.request)
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		h.claim.Release()
		delete(m.sending, charged)
	}
}

// exchange is one request, and the writer of its answer.
type exchange struct {
	http.ResponseWriter
	request   context.Context
	headBytes int
	body      io.Closer // nil over HTTP/1, where what is unread stays in the socket
	holders   *memory

	memory      *memory // the strangers', until its token is recognised
	holder      string
	releaseHead func()
	valid       context.Context // ends when its token is revoked
}

type exchangeKey struct{}

// chargeExchanges bounds the memory of a handler's requests and answers, and the time for which they wait to be read.
func chargeExchanges(next http.Handler, strangers, holders *memory) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Cookie") // nothing here reads any, and the server has joined what may be one, sent once and named many times
		x := &exchange{
			ResponseWriter: w, request: r.Context(), headBytes: bytesOfHead(r), holders: holders,
			memory: strangers, holder: share.Address(r.RemoteAddr), valid: context.Background(),
		}
		if r.ProtoMajor > 1 {
			x.body = r.Body
		}
		x.releaseHead = strangers.hold(x.request, x.holder, exchangeBytes+x.headBytes, nil)
		defer func() { x.releaseHead() }()
		throttle.Charged(r)
		next.ServeHTTP(x, r.WithContext(context.WithValue(x.request, exchangeKey{}, x)))

		// The server sends what is buffered once this returns, where nothing would charge it.
		if r.ProtoMajor == 1 { // one at a time on a connection, so a deadline will do
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pieceWithin)) // every real connection can
			return
		}
		_ = r.Body.Close() // which drops what has come of it
		_ = x.FlushError() // it fails only if the client has gone
	}
}

func bytesOfHead(r *http.Request) int {
	bytes := len(r.Method) + len(r.Host) + len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += headerLineBytes + len(name) + len(value)
		}
	}
	return bytes
}

// chargeToCaller moves a request from its address to the holder of its token.
func chargeToCaller(r *http.Request) {
	x, charged := r.Context().Value(exchangeKey{}).(*exchange)
	if !charged {
		return
	}
	x.releaseHead()
	x.memory, x.holder, x.valid = x.holders, credential.Caller(r.Context()).Holder(), validOf(r.Context())
	if x.headBytes > ordinaryHeadBytes {
		x.releaseHead = x.memory.hold(x.request, x.holder, x.headBytes, nil)
	}
}

func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) Write(answer []byte) (written int, err error) {
	stalled, done := x.await(answer)
	defer done()
	for {
		n, err := x.ResponseWriter.Write(answer[written:min(written+pieceBytes, len(answer))])
		if written += n; err != nil || written == len(answer) {
			return written, err
		}
		stalled.Reset(pieceWithin)
	}
}

// FlushError is what http.ResponseController calls.
func (x *exchange) FlushError() error {
	_, done := x.await(nil)
	defer done()
	return http.NewResponseController(x.ResponseWriter).Flush()
}

// await begins a wait for the client to read.
func (x *exchange) await(buffer []byte) (stalled *time.Timer, done func()) {
	bytes := exchangeBytes
	if x.memory != x.holders {
		bytes = 0 // a stranger has paid for that already
		if x.body != nil {
			_ = x.body.Close() // but not for the megabyte that it may send meanwhile
		}
	}
	release := x.memory.hold(x.request, x.holder, bytes, buffer)
	waiting, stop := context.WithCancel(context.Background())
	giveUp := func() {
		if waiting.Err() == nil {
			hangUp(x.request)
		}
	}
	stalled = time.AfterFunc(pieceWithin, giveUp)
	unwatch := context.AfterFunc(x.valid, func() { time.AfterFunc(lastWordWithin, giveUp) })
	return stalled, func() {
		stop()
		unwatch()
		stalled.Stop()
		release()
	}
}
