package limits

import (
	"context"
	"io"
	"net/http"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/share"
	"coastpic/internal/cluster/throttle"
)

const (
	// exchangeBytes is for a goroutine, its buffers and the server's record of a stream.
	exchangeBytes = 24 << 10
	// bufferedBytes of an answer are among those.
	bufferedBytes   = 4 << 10
	headerLineBytes = 128
	// trailersBytes is the most that can follow a body whose head announces trailers.
	trailersBytes = 4 * HeaderBytes

	// The console's page has fewer than pageRequests open on a connection. Beyond those, all who are paced may together make so much garbage.
	// What is made during a collection outlives it, so without a bound a slow collection lets in far more than any of them holds.
	pageRequests, floodBytesPerSecond = 16, 16 << 20

	// A link of 20 kbit/s takes a piece in time.
	pieceBytes = 128 << 10
	// PieceWithin is how long a client may take to read one piece of an answer.
	PieceWithin = time.Minute
	// A piece that is shorter than lanedBytes costs too little to wait in its holder's lane.
	lanedBytes = 32 << 10
	// lastWordWithin is for the answer to a request that has revoked its own token.
	lastWordWithin = 3 * time.Second
)

// exchange is one request, and the writer of its answer.
type exchange struct {
	http.ResponseWriter
	conn   *connection
	charge *charge
	body   io.Closer       // a stranger's, over HTTP/2. Over HTTP/1, what is unread stays in the socket
	valid  context.Context // ends when its token is revoked
	sends  func(bytes int) // if set, it is called before each write
	lane   *share.Lane     // if set, each long piece passes it
	caller string          // the holder of its token, or empty
	served bool            // by a route that its token allows

	streams, written bool // it is a stream of pictures; some of its answer has been written
}

type exchangeKey struct{}

// ChargeExchanges charges a handler's requests and answers, and bounds the time for which those wait to be read.
// The connections must be attached to its server.
func ChargeExchanges(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		headBytes, pacedBytes := bytesOfHead(r), 0
		r.Header.Del("Cookie") // nothing here reads any, and the server has joined what may be one, sent once and named many times
		x := &exchange{ResponseWriter: w, conn: r.Context().Value(connectionKey{}).(*connection), valid: context.Background()}
		if r.ProtoMajor > 1 {
			x.body = r.Body
		}
		bytes := exchangeBytes + bytesOfHead(r)
		x.conn.owner.update(func() {
			x.conn.endHead(r.ContentLength)
			x.charge = x.conn.newCharge(bytes)
			x.charge.noteProgress()
			if len(x.conn.charges) > pageRequests {
				pacedBytes = x.conn.owner.memory.pacedBytes(x.conn.own.holder, headBytes)
			}
		})
		defer x.conn.owner.update(x.charge.release)
		if pacedBytes > 0 {
			_ = x.conn.owner.floods.WaitN(r.Context(), pacedBytes) // it fails only if the client has gone
		}
		throttle.Charged(r)
		r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x))
		if r.ProtoMajor == 1 && r.ContentLength < 0 {
			r.Body = unsizedBody{r.Body, &x.conn.head}
		}
		next.ServeHTTP(x, r)
		if !x.served && x.conn.owner.pressed() {
			x.conn.awaitUnserved(x.caller, workOf(r))
		}

		// The server sends what is buffered once this returns, where nothing would charge it.
		if r.ProtoMajor > 1 {
			_ = r.Body.Close() // which drops what has come of it
			_ = x.FlushError() // it fails only if the client has gone
			return
		}
		// To flush here would cost each short answer its Content-Length. There is one at a time, so a deadline will do.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(PieceWithin)) // every real connection can
		x.conn.owner.update(func() { x.conn.holdUnhandled(bytes - exchangeBytes) })
	}
}

func bytesOfHead(r *http.Request) int {
	bytes := len(r.Method) + len(r.Host) + 2*len(r.RequestURI) // it is parsed too
	for name, values := range r.Header {
		for _, value := range values {
			bytes += headerLineBytes + len(name) + len(value)
		}
	}
	if r.Trailer != nil {
		bytes += trailersBytes + headerLineBytes*len(r.Trailer)
	}
	return bytes
}

// ChargeToCaller moves a request from its address to the holder of its token.
func ChargeToCaller(r *http.Request) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.valid, x.body, x.caller = UntilRevoked(r.Context()), nil, credential.Caller(r.Context()).Holder()
		x.conn.owner.update(func() { x.charge.moveTo(holder{x.caller, true}) })
	}
}

// ChargeMore charges a request for some more bytes, until it ends.
func ChargeMore(r *http.Request, bytes int) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.conn.owner.update(func() { x.charge.resize(x.charge.bytes + bytes) })
	}
}

// WithRoom lets a request's handler ask whether its holder has room for a long answer.
func WithRoom(request context.Context) context.Context {
	if x, charged := request.Value(exchangeKey{}).(*exchange); charged {
		return share.WithRoom(request, x.charge.hasRoom)
	}
	return request
}

func beforeEachWrite(r *http.Request, sends func(bytes int)) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.sends = sends
	}
}

func sendBy(r *http.Request, lane *share.Lane) {
	if x, charged := r.Context().Value(exchangeKey{}).(*exchange); charged {
		x.lane = lane
	}
}

func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) Write(answer []byte) (written int, err error) {
	x.written = x.written || len(answer) > 0
	if cap(answer) > bufferedBytes {
		defer x.hold(answer)()
	}
	stalled, done := x.await(len(answer))
	defer done()
	for {
		if x.lane != nil && len(answer)-written >= lanedBytes {
			x.lane.Pass(time.Duration(min(len(answer)-written, pieceBytes)) * answerByteWork)
		}
		n, err := x.ResponseWriter.Write(answer[written:min(written+pieceBytes, len(answer))])
		if written += n; err != nil || written == len(answer) {
			return written, err
		}
		stalled.Reset(PieceWithin)
		x.charge.noteMove()
	}
}

// hold charges for an answer until release is called.
func (x *exchange) hold(answer []byte) (release func()) {
	released := false // guarded by the lock of the connections
	charge := func() {
		x.conn.owner.update(func() {
			if !released {
				x.charge.holdBuffer(answer)
			}
		})
	}
	cancel := func() bool { return false }
	if x.charge.quick.Swap(false) {
		cancel = time.AfterFunc(unchargedFor, charge).Stop
	} else {
		charge()
	}
	return func() {
		cancel()
		// Only a whole answer is progress, or those who hold large ones for long would outlast those who keep up.
		x.conn.owner.update(func() { released = true; x.charge.dropBuffer(); x.charge.noteProgress() })
	}
}

// FlushError is what http.ResponseController calls.
func (x *exchange) FlushError() error {
	_, done := x.await(0)
	defer done()
	err := http.NewResponseController(x.ResponseWriter).Flush()
	x.conn.owner.update(func() {
		x.charge.noteProgress()
		if err == nil && x.streams && x.written {
			x.charge.seat()
		}
	})
	return err
}

// await begins a wait for the client to read some bytes.
func (x *exchange) await(bytes int) (stalled *time.Timer, done func()) {
	if x.sends != nil {
		x.sends(bytes)
	}
	if x.body != nil {
		_ = x.body.Close() // no stranger's is wanted once its answer has begun
	}
	waiting, stop := context.WithCancel(context.Background())
	giveUp := func() {
		if waiting.Err() == nil {
			x.conn.hangUp()
		}
	}
	stalled = time.AfterFunc(PieceWithin, giveUp)
	unwatch := context.AfterFunc(x.valid, func() { time.AfterFunc(lastWordWithin, giveUp) })
	return stalled, func() {
		stop()
		unwatch()
		stalled.Stop()
	}
}
