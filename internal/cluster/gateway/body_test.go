package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/prometheus/client_golang/prometheus"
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
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.Post(w, r, "west") }))
	web.EnableHTTP2 = true
	web.StartTLS()
	defer web.Close()
	body := append(scanOf("west", -0.5).AppendJSON(nil), bytes.Repeat([]byte(" "), 400<<10)...)
	post := func() {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, web.URL, bytes.NewReader(body))
		answer, err := web.Client().Do(request)
		if err != nil {
			t.Error(err)
			return
		}
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			t.Errorf("the answer is %s", answer.Status)
		}
	}
	post() // which opens the connection
	var backlog sync.WaitGroup
	for range 24 {
		backlog.Go(post)
	}
	backlog.Wait()
}
