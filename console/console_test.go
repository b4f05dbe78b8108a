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
