package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
)

func get(page fstest.MapFS) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	nodes := func() []string { return []string{"https://a.example:8401", "https://b.example:8401"} }
	serve(page, Options{NodeURLs: nodes}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
	return answer
}

func TestThePageMayReachOnlyItsCluster(t *testing.T) {
	answer := get(fstest.MapFS{"index.html": {}})
	policy := answer.Header().Get("Content-Security-Policy")
	for _, want := range []string{
		"default-src 'none';", "script-src 'self';",
		"connect-src 'self' https://a.example:8401 https://b.example:8401;",
	} {
		if answer.Code != http.StatusOK || !strings.Contains(policy, want) {
			t.Errorf("status %d, and policy %q, which should hold %q", answer.Code, policy, want)
		}
	}
}

func TestAProgramWithoutThePageSaysHowToBuildIt(t *testing.T) {
	if answer := get(fstest.MapFS{}); !strings.Contains(answer.Body.String(), "make build") {
		t.Errorf("got %q", answer.Body)
	}
}

// firstBytes notes where each buffer begins that it is given.
type firstBytes struct {
	*httptest.ResponseRecorder
	seen map[*byte]bool
}

func (f firstBytes) Write(b []byte) (int, error) {
	f.seen[&b[0]] = true
	return f.ResponseRecorder.Write(b)
}

// A node charges a buffer once, however many are being sent it, and hangs up on those who hold too much.
func TestAllWhoLoadThePageShareItsBuffers(t *testing.T) {
	script := strings.Repeat("x();", 25_000)
	handler := serve(fstest.MapFS{"index.html": {}, "assets/a.js": {Data: []byte(script)}}, Options{NodeURLs: func() []string { return nil }})
	seen := map[*byte]bool{}
	for range 10 {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(firstBytes{answer, seen}, httptest.NewRequest(http.MethodGet, "/assets/a.js", nil))
		if head := answer.Header(); answer.Body.String() != script || !strings.Contains(head.Get("Content-Type"), "javascript") ||
			!strings.Contains(head.Get("Cache-Control"), "immutable") {
			t.Fatalf("got %d bytes, with %v", answer.Body.Len(), head)
		}
	}
	if len(seen) != 1 {
		t.Errorf("ten browsers were sent %d buffers", len(seen))
	}
}
