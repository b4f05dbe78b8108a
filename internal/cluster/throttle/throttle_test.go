package throttle_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"coastpic/internal/cluster/throttle"
)

// counting is a listener that counts the bytes that its connections receive.
type counting struct {
	net.Listener
	received *atomic.Int64
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (l counting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.received}, err
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// serve returns a function that posts a body over HTTP/2, and returns the answer.
func serve(t *testing.T, received *atomic.Int64, handler http.HandlerFunc) func(path string, body []byte) []byte {
	web := httptest.NewUnstartedServer(handler)
	web.Listener, web.EnableHTTP2 = counting{web.Listener, received}, true
	throttle.Install(web.Config)
	web.StartTLS()
	t.Cleanup(web.Close)
	return func(path string, body []byte) []byte {
		answer, err := web.Client().Post(web.URL+path, "", bytes.NewReader(body))
		if err != nil {
			t.Error(err)
			return nil
		}
		defer answer.Body.Close()
		text, err := io.ReadAll(answer.Body)
		if err != nil || answer.ProtoMajor != 2 {
			t.Errorf("over %s: %v", answer.Proto, err)
		}
		return text
	}
}

func echo(w http.ResponseWriter, r *http.Request) {
	if body, err := io.ReadAll(r.Body); err == nil && r.TLS != nil {
		_, _ = w.Write(body)
	}
}

func random(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body)
	return body
}

func TestBodiesThatWaitAreNotSentAndHoldUpNoOther(t *testing.T) {
	const waiting, bodyBytes = 30, 1 << 20
	var received atomic.Int64
	var peeked, posts sync.WaitGroup
	letGo := make(chan struct{})
	post := serve(t, &received, func(w http.ResponseWriter, r *http.Request) {
		if throttle.Narrow(r); r.URL.Path == "/wait" {
			head, _ := io.ReadAll(io.LimitReader(r.Body, throttle.HeadBytes))
			if !throttle.CanWait(r) {
				t.Error("a request on a narrow connection cannot wait")
			}
			peeked.Done()
			<-letGo
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), r.Body))
		}
		echo(w, r)
	})
	post("/", nil) // which opens the connection
	body := random(bodyBytes)
	peeked.Add(waiting)
	for range waiting {
		posts.Go(func() {
			if !bytes.Equal(post("/wait", body), body) {
				t.Error("a body that had waited did not come whole")
			}
		})
	}
	peeked.Wait()
	if !bytes.Equal(post("/", body), body) {
		t.Error("a body that was wanted did not come whole")
	}
	if each := (received.Load() - bodyBytes) / waiting; each > 8<<10 {
		t.Errorf("%d bytes came of each body that waits", each)
	}
	close(letGo)
	posts.Wait()
}

// Narrowing changes the windows of the requests that are under way, too.
func TestBodiesComeWholeWhileAConnectionWidensAndNarrows(t *testing.T) {
	t.Parallel()
	var wasWide, narrowAgain atomic.Bool
	post := serve(t, new(atomic.Int64), func(w http.ResponseWriter, r *http.Request) {
		if !throttle.CanWait(r) {
			wasWide.Store(true)
			throttle.Narrow(r)
		} else if wasWide.Load() {
			narrowAgain.Store(true)
		}
		r.Body = io.NopCloser(iotest.HalfReader(r.Body))
		echo(w, r)
	})
	post("/", nil)
	var posts sync.WaitGroup
	for _, size := range []int{0, 1, 5 << 10, 5<<10 + 1, 100_000, 5 << 20} {
		posts.Go(func() {
			for body := random(size); !narrowAgain.Load() && !t.Failed(); time.Sleep(20 * time.Millisecond) {
				if !bytes.Equal(post("/", body), body) {
					t.Errorf("a body of %d bytes did not come whole", size)
				}
			}
		})
	}
	posts.Wait()
}
