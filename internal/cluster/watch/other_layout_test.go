package watch

import (
	"net/http"
	"testing"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/transport"
	"coastpic/internal/coast"
)

// H-2040. The replicas' r01 is the western half of this node's, which is the whole coast.
func TestANodeWithAnotherLayoutGivesNoPartOfARegionAsTheWhole(t *testing.T) {
	c := startCluster(t, nil)
	undivided := c.layout.Coast
	undivided.SitesPerRegion = 2
	layout := coast.NewLayout(undivided)
	other := New(Config{
		Layout: func() *coast.Layout { return layout }, NowMs: c.nodes[0].config.NowMs, Queue: deadline.NewQueue(2),
		Node: "other", Peers: c.peers.Join("other"), Replicas: c.nodes[0].config.Replicas,
	})
	t.Cleanup(other.Close)
	c.publish(c.replicas(), 10, 0)
	for _, n := range c.replicas() {
		other.hearAnnouncement(n.config.Node, transport.Encode(n.announcementOf(n.sector(0))))
	}
	if answer := answerOf(other, "/v1/regions/r01/pictures/latest"); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it answers %d %.70s", answer.Code, answer.Body)
	}
	if _, err := other.askPeer(t.Context(), "n1", question{Kind: wholePicture, TimeMs: firstMs + 10_000}); err == nil {
		t.Error("a replica answers its question")
	}
}
