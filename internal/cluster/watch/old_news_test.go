package watch

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/known"
)

// A node that wakes from a pause first reads the announcements that have waited for it. By its clock, these are 20 s old.
func TestANodeThatHearsOldNewsGivesNoOldPictureAsTheLatest(t *testing.T) {
	known.Bug(t, "S-11")
	c := startCluster(t, nil)
	woken, err := New(Config{
		Layout: c.nodes[0].config.Layout, NowMs: func() int64 { return firstMs + 30_000 }, Queue: deadline.NewQueue(2),
		Node: "woken", Peers: c.nodes[3].bus, Replicas: c.nodes[0].config.Replicas,
	})
	check(t, err)
	t.Cleanup(woken.Close)
	c.publish(c.replicas(), 10, 0)
	time.Sleep(300 * time.Millisecond)

	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	for pattern, handler := range woken.Routes() {
		mux.Handle(pattern, handler)
	}
	if mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/regions/r01/pictures/latest", nil)); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("the newest picture that it has heard of is 20 s old, and it answers %d %.70s", answer.Code, answer.Body)
	}
}
