package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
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
