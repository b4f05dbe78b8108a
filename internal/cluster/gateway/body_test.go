package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/encoding/protowire"

	"coastpic/internal/cluster/throttle"
)

// A site that is answered 400 gives the scan up for good.
func TestAScanThatIsCutShortMustBeSentAgain(t *testing.T) {
	for _, encoding := range []string{"", "gzip"} {
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/scans", iotest.ErrReader(os.ErrDeadlineExceeded)), httptest.NewRecorder()
		request.Header.Set("Content-Encoding", encoding)
		New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()).Post(answer, request, "west")
		if answer.Code != http.StatusServiceUnavailable {
			t.Errorf("with the encoding %q the answer is %d: %s", encoding, answer.Code, answer.Body)
		}
	}
}

// The streams of one HTTP/2 connection share a window, which bodies that lie unread would fill.
func TestABacklogOnOneConnectionDoesNotBlockItself(t *testing.T) {
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	var arrivals sync.WaitGroup
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrivals.Done()
		g.Post(w, r, "west")
	}))
	web.EnableHTTP2 = true
	web.StartTLS()
	defer web.Close()
	// An unknown field takes no time to decode, so slow cores cannot make the scans overstay in the queue.
	body, _ := scanOf("west", -0.5).AppendBinary(nil)
	body = protowire.AppendBytes(protowire.AppendTag(body, 1000, protowire.BytesType), make([]byte, 400<<10))
	post := func() {
		// No scan gets beyond its head before all have arrived, so that they vie for the window.
		parts := io.MultiReader(bytes.NewReader(body[:throttle.HeadBytes]), pause(arrivals.Wait), bytes.NewReader(body[throttle.HeadBytes:]))
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, web.URL, parts)
		request.ContentLength = int64(len(body))
		request.Header.Set("Content-Type", protobuf)
		answer, err := web.Client().Do(request)
		if err != nil {
			t.Error(err)
			return
		}
		defer answer.Body.Close()
		if reason, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK {
			t.Errorf("the answer is %s: %q", answer.Status, reason)
		}
	}
	for _, scans := range []int{1, 24} { // the first opens the connection
		arrivals.Add(scans)
		var backlog sync.WaitGroup
		for range scans {
			backlog.Go(post)
		}
		backlog.Wait()
	}
}

// pause is an empty reader that ends when it returns.
type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

// thinLine brings a body at 16 kbit/s, and keeps to a read deadline.
type thinLine struct {
	*httptest.ResponseRecorder
	body     io.Reader
	deadline time.Time
}

func (l *thinLine) SetReadDeadline(at time.Time) error { l.deadline = at; return nil }

func (l *thinLine) Read(p []byte) (int, error) {
	if time.Sleep(time.Second); !l.deadline.IsZero() && time.Now().After(l.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return l.body.Read(p[:min(len(p), 2000)])
}

func TestAScanThatKeepsComingHasAMinuteToArrive(t *testing.T) {
	for padding, want := range map[int]int{50_000: http.StatusOK, 200_000: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			line := &thinLine{ResponseRecorder: httptest.NewRecorder(), body: bytes.NewReader(scanOf("west").AppendJSON(bytes.Repeat([]byte{' '}, padding)))}
			g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
			if g.Post(line, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/scans", line), "west"); line.Code != want {
				t.Errorf("a scan of %d bytes gets %d %s", padding, line.Code, line.Body)
			}
		})
	}
}
