package bubble_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// Beside a witness, a node that hears no replica but its own cannot tell that from an election.
func TestANodeDeniesNoPictureThatAnUnheardReplicaHasServed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Witnesses: 1})
		for _, deaf := range []int{0, 1} { // the one that leads goes on
			postFor(t, c, 5*time.Second)
			c.Network.SetLink(c.Machines[1-deaf], c.Machines[deaf], virtual.Link{Cut: true})
			time.Sleep(3 * time.Second)
			served, ok := get[api.Picture](c, 1-deaf, "/v1/regions/r01/pictures/latest")
			time.Sleep(2500 * time.Millisecond)
			path := fmt.Sprint("/v1/regions/r01/pictures/", served.TimeMs, "?revision=0")
			if status, said := c.Request(deaf, http.MethodGet, path, c.ConsoleToken, nil); ok && status == http.StatusNotFound {
				t.Errorf("n%d says %s", deaf+1, said)
			}
			c.Network.SetLink(c.Machines[1-deaf], c.Machines[deaf], virtual.Link{})
			c.AwaitReady()
		}
	})
}
