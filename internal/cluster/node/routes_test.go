package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"sigs.k8s.io/yaml"

	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/settings"
)

// bare is enough of a node to list its routes, and to refuse requests without a token.
func bare() *node {
	book := logbook.New("n1", "", stoppedLog{}, slog.Default())
	return &node{registry: prometheus.NewRegistry(), book: book, config: settings.Node{Name: "n1", Nodes: []settings.Member{{Name: "n1", URL: "https://n1:8401"}}}}
}

type stoppedLog struct{ logbook.Appender }

func (stoppedLog) NowMs() int64 { return 0 }

func TestRoutesAndTheirDescriptionAgree(t *testing.T) {
	text, err := os.ReadFile("../../../api/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var description struct{ Paths map[string]map[string]any }
	if err := yaml.Unmarshal(text, &description); err != nil {
		t.Fatal(err)
	}
	routes := bare().routes()
	for path, operations := range description.Paths {
		for method := range operations {
			pattern := strings.ToUpper(method) + " " + path
			if routes[pattern] == nil {
				t.Errorf("api/openapi.yaml describes %s, which is not served", pattern)
			}
			delete(routes, pattern)
		}
	}
	for pattern := range routes {
		t.Errorf("%s is served: describe it in api/openapi.yaml", pattern)
	}
}

func TestEveryRouteButHealthAndSigningInNeedsAToken(t *testing.T) {
	handler := bare().handler()
	for pattern := range bare().routes() {
		method, path, _ := strings.Cut(pattern, " ")
		if slices.Contains([]string{"GET /healthz", "GET /readyz", "GET /v1/sign-in", "POST /v1/sign-in"}, pattern) {
			continue
		}
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, httptest.NewRequest(method, path, nil)); recorder.Code != http.StatusUnauthorized {
			t.Errorf("%s without a token gave %d", pattern, recorder.Code)
		}
	}
}

func TestABrowserIsToldToKeepToHTTPS(t *testing.T) {
	recorder := httptest.NewRecorder()
	bare().handler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "https://n1:8401/healthz", nil))
	if policy := recorder.Header().Get("Strict-Transport-Security"); policy != "max-age=31536000" {
		t.Errorf("the policy is %q", policy)
	}
}

func TestABrowserMayCallAnotherNode(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodOptions, "/v1/view", nil), httptest.NewRecorder()
	request.Header.Set("Origin", "https://n2:8401")
	bare().handler().ServeHTTP(recorder, request)
	if h := recorder.Header(); recorder.Code != http.StatusNoContent || h.Get("Access-Control-Allow-Origin") != "*" ||
		!strings.Contains(h.Get("Access-Control-Allow-Headers"), "Authorization") {
		t.Errorf("the preflight got %d %v", recorder.Code, h)
	}
}
