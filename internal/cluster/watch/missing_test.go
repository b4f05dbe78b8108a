package watch

import (
	"net/http"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestAStreamNamesTheRegionsThatItsNodeLacks(t *testing.T) {
	c := startClusterOn(t, nil, coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: 0, South: 50, East: 1.6, North: 50.2}, Borders: []coast.Border{{Lat: 50.1, Lon: 0.8, Runs: coast.NorthSouth}},
		Sites: []coast.Site{{ID: "west", Lat: 50.1, Lon: 0.4}, {ID: "east", Lat: 50.1, Lon: 1.2}},
	}))
	for _, n := range c.replicas() {
		n.Publish([]Cut{c.cutOf(0, 0, 0, func() {})})
	}
	eventually(t, "a stream that lacks only the east", func() bool {
		answer, err := http.Get(c.nodes[0].url + "/v1/view")
		check(t, err)
		defer answer.Body.Close()
		return answer.Header.Get(api.MissingRegionsHeader) == "r02"
	})
}
