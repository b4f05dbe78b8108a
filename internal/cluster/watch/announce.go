package watch

import (
	"encoding/binary"
	"time"

	"github.com/nats-io/nats.go"
)

// A replica announces its recent versions with each cut, and on a heartbeat. An announcement repeats
// the ones before it, so losing one does no harm.
const (
	announcementSubject = "watch.announcement"
	heartbeat           = 250 * time.Millisecond
	announcedMs         = 1000
)

type announcement struct {
	node   string
	region int
	stamps []stamp // none while the replica is catching up
}

func (h *Hub) announce(region int) {
	stamps, replica := h.windows[region].news()
	if !replica {
		return
	}
	a := announcement{node: h.config.Node, region: region, stamps: stamps}
	h.feeds[region].hear(a, time.Now())
	select {
	case h.announcements <- a:
	default: // the connection is stuck, and a replica must not wait for it
	}
}

func (h *Hub) sendAnnouncements() {
	for {
		select {
		case <-h.running.Done():
			return
		case a := <-h.announcements:
			_ = h.config.Peers.Publish(announcementSubject, a.encode()) // the next one makes up for it
		}
	}
}

func (h *Hub) hearAnnouncement(message *nats.Msg) {
	if a, ok := decodeAnnouncement(message.Data); ok && a.node != h.config.Node && a.region < len(h.feeds) {
		h.feeds[a.region].hear(a, time.Now())
	}
}

const stampBytes = 18

func (a announcement) encode() []byte {
	b := binary.LittleEndian.AppendUint16(make([]byte, 0, 64+stampBytes*len(a.stamps)), uint16(a.region))
	b = append(append(b, byte(len(a.node))), a.node...)
	for _, s := range a.stamps {
		b = binary.LittleEndian.AppendUint64(b, uint64(s.timeMs))
		b = binary.LittleEndian.AppendUint64(b, uint64(s.version))
		b = append(b, byte(s.revision), 0)
		if s.final {
			b[len(b)-1] = 1
		}
	}
	return b
}

func decodeAnnouncement(b []byte) (a announcement, ok bool) {
	if len(b) < 3 || len(b) < 3+int(b[2]) {
		return a, false
	}
	stampsAt := 3 + int(b[2])
	a.region, a.node = int(binary.LittleEndian.Uint16(b)), string(b[3:stampsAt])
	for b = b[stampsAt:]; len(b) >= stampBytes; b = b[stampBytes:] {
		a.stamps = append(a.stamps, stamp{
			timeMs:   int64(binary.LittleEndian.Uint64(b)),
			version:  int64(binary.LittleEndian.Uint64(b[8:])),
			revision: int(b[16]),
			final:    b[17] != 0,
		})
	}
	return a, len(b) == 0
}
