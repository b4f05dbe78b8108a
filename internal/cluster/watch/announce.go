package watch

import (
	"encoding/binary"
	"time"

	"github.com/nats-io/nats.go"
)

// A replica announces its recent versions with each cut, and on a heartbeat. An announcement repeats
// the ones before it, so losing one does no harm: every version of the last announcedMs, and each
// revision 0 that a reader could still be owed after a longer silence.
const (
	announcementSubject = "watch.announcement"
	heartbeat           = 250 * time.Millisecond
	announcedMs         = 1000
	// Each message goes to every node, so all news but that of a new second waits this long for company.
	lingerFor = 60 * time.Millisecond
)

type announcement struct {
	node   string
	region int
	stamps []stamp // none while the replica is catching up
}

// wholeFrom returns the version from which the announcement leaves none out, or 0 if it is empty.
func (a announcement) wholeFrom() int64 {
	for _, s := range a.stamps {
		if s.dueMs() >= last(a.stamps).dueMs()-announcedMs {
			return s.version
		}
	}
	return 0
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
	unsent, secondsMs := map[int]announcement{}, map[int]int64{} // by region
	var due <-chan time.Time
	for {
		select {
		case <-h.running.Done():
			return
		case a := <-h.announcements:
			unsent[a.region] = a
			if last(a.stamps).timeMs <= secondsMs[a.region] {
				if due == nil {
					due = time.After(lingerFor)
				}
				continue
			}
			secondsMs[a.region] = last(a.stamps).timeMs
		case <-due:
		}
		var message []byte
		for _, a := range unsent {
			message = a.append(message)
		}
		_ = h.config.Peers.Publish(announcementSubject, message) // the next one makes up for it
		clear(unsent)
		due = nil
	}
}

func (h *Hub) hearAnnouncement(message *nats.Msg) {
	for a, rest, ok := cutAnnouncement(message.Data); ok; a, rest, ok = cutAnnouncement(rest) {
		if a.node != h.config.Node && a.region < len(h.feeds) {
			h.feeds[a.region].hear(a, time.Now())
		}
	}
}

const announcementHeadBytes, stampBytes = 5, 18

func (a announcement) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint16(b, uint16(a.region))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(a.stamps)))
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

// cutAnnouncement reads the first announcement of a message.
func cutAnnouncement(b []byte) (a announcement, rest []byte, ok bool) {
	if len(b) < announcementHeadBytes {
		return a, nil, false
	}
	stampsAt := announcementHeadBytes + int(b[4])
	end := stampsAt + stampBytes*int(binary.LittleEndian.Uint16(b[2:]))
	if len(b) < end {
		return a, nil, false
	}
	a.region, a.node, rest = int(binary.LittleEndian.Uint16(b)), string(b[announcementHeadBytes:stampsAt]), b[end:]
	for b = b[stampsAt:end]; len(b) > 0; b = b[stampBytes:] {
		a.stamps = append(a.stamps, stamp{
			timeMs:   int64(binary.LittleEndian.Uint64(b)),
			version:  int64(binary.LittleEndian.Uint64(b[8:])),
			revision: int(b[16]),
			final:    b[17] != 0,
		})
	}
	return a, rest, true
}
