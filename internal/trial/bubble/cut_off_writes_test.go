package bubble_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// The first two nodes are most of the west, and too few of the directory.
func TestNodesThatAreCutFromTheDirectoryDoNotRefuseAWriteByWhatTheyLastKnew(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		for _, few := range c.Machines[:2] {
			for _, other := range c.Machines[2:] {
				c.Network.SetLink(few, other, virtual.Link{Cut: true})
				c.Network.SetLink(other, few, virtual.Link{Cut: true})
			}
		}
		time.Sleep(12 * time.Second)
		put := func(node int, key, ifMatch string, want int) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Nodes[node].URL+"/v1/zones/z", strings.NewReader(`{"polygon": [[0, 50.5], [0.1, 50.5], [0, 50.6]]}`))
			request.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, "Idempotency-Key": {key}, "If-Match": {ifMatch}}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("at n%d, %s over %s gets %d", node+1, key, ifMatch, response.StatusCode)
			}
		}
		put(4, "first", "none", http.StatusOK)
		put(4, "second", "first", http.StatusOK)
		put(0, "second", "first", http.StatusServiceUnavailable)
		put(0, "third", "second", http.StatusServiceUnavailable)
	})
}
