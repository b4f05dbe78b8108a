package watch

import (
	"encoding/json"
	"net/http"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// The readers ask without a pause, so what the nodes have encoded is never dropped for being idle.
func TestNoNodeGoesOnServingWhatAReplicaHasRetracted(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	right := c.tracks
	awaitTracks := func(second, want int) {
		for _, n := range []*testNode{c.nodes[0], c.nodes[3]} {
			eventually(t, "a picture with so many tracks", func() bool {
				response, err := http.Get(n.url + picturePath(second))
				check(t, err)
				defer response.Body.Close()
				var picture api.Picture
				return json.NewDecoder(response.Body).Decode(&picture) == nil && picture.Final && len(picture.Tracks) == want
			})
		}
	}
	for second := range 2 { // the same replica errs again, and the clock has not moved
		c.tracks = func(region int) []api.Track { return right(region)[:1] }
		c.publish(c.nodes[:1], second, sector.FinalRevision)
		awaitTracks(second, 1)
		c.tracks = right
		c.publish(c.nodes[1:3], second, sector.FinalRevision)
		c.nodes[0].Retract(0)
		awaitTracks(second, len(right(west)))
	}
}
