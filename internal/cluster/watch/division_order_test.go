package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// Each node notes two divisions of one moment in the order in which it hears of them.
func TestANodeServesASectorWhoseReplicaNotedTheDivisionsInAnotherOrder(t *testing.T) {
	known.Bug(t, "S-8")
	row := coast.Coast{Bounds: coast.Bounds{West: 0, South: 50, East: 1.6, North: 50.2}, SitesPerRegion: 1, Borders: []coast.Border{{Lat: 50.1, Lon: 0.8, Runs: coast.NorthSouth}}}
	for i := range 4 {
		row.Sites = append(row.Sites, coast.Site{ID: fmt.Sprint(i), Lat: 50.1, Lon: 0.2 + 0.4*float64(i)})
	}
	c := startClusterOn(t, nil, coast.NewLayout(row)) // for its bus
	first, second := coast.Division{From: "s1", To: "s3", AtMs: firstMs}, coast.Division{From: "s2", To: "s4", AtMs: firstMs}
	start := func(node string, layout *coast.Layout) *Hub {
		hub, err := New(Config{
			Layout: func() *coast.Layout { return layout }, NowMs: func() int64 { return firstMs + 10_000 }, Queue: deadline.NewQueue(2),
			Node: node, Peers: c.nodes[0].bus, Replicas: func(int) []string { return []string{"replica"} },
		})
		check(t, err)
		t.Cleanup(hub.Close)
		return hub
	}
	replicaLayout := c.layout.Divided(first).Divided(second)
	replica, reader := start("replica", replicaLayout), start("reader", c.layout.Divided(second).Divided(first))
	index, _ := replicaLayout.SectorIndex("s3")
	replica.SetCurrent(index, true)
	replica.Publish([]Cut{c.cutOf(1, 10, 0, func() {})})

	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	for pattern, handler := range reader.Routes() {
		mux.Handle(pattern, handler)
	}
	time.Sleep(100 * time.Millisecond)
	if mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/regions/r02/pictures/latest", nil)); answer.Code != http.StatusOK {
		t.Errorf("%d %s", answer.Code, answer.Body)
	}
}
