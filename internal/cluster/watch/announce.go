package watch

import (
	"encoding/json"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	announcementSubject = "watch.versions"
	heartbeat           = 250 * time.Millisecond
)

// announcement is what a replica tells every node, after each step and on a heartbeat. It repeats all
// that a feed holds, so losing one does no harm.
type announcement struct {
	Node   string
	Sector int
	Stamps run // none while the replica is catching up
}

// announce tells this node at once, and the others as soon as the connection allows: a replica must not wait for it.
func (h *Hub) announce(s *waters) {
	h.hear(s.window.announcement(h.config.Node, s.index))
	notify(h.unannounced)
}

func (h *Hub) sendAnnouncements() {
	beats := time.NewTicker(heartbeat)
	defer beats.Stop()
	for {
		select {
		case <-h.running.Done():
			return
		case <-h.unannounced:
		case <-beats.C:
		}
		for _, s := range h.replicated() {
			a := s.window.announcement(h.config.Node, s.index)
			h.hear(a)
			text, _ := json.Marshal(a)                            // it cannot fail
			_ = h.config.Peers.Publish(announcementSubject, text) // the next one makes up for it
		}
	}
}

func (h *Hub) hearAnnouncement(message *nats.Msg) {
	var a announcement
	if json.Unmarshal(message.Data, &a) == nil && a.Node != h.config.Node {
		h.hear(a)
	}
}

func (h *Hub) hear(a announcement) {
	layout := h.config.Layout()
	if a.Sector < 0 || a.Sector >= len(layout.Sectors) {
		return
	}
	news := h.sector(a.Sector).feed.hear(a)
	if len(news) == 0 {
		return
	}
	for _, region := range layout.Sectors[a.Sector].Regions {
		h.audiences[region].wake(news.latest() != 0)
	}
}

// notify leaves a signal in a channel with room for one.
func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
