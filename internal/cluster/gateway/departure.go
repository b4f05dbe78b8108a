package gateway

import (
	"sync"
	"time"

	"coastpic/internal/sector"
)

// Scans that leave together share packets, syncs and the waking of threads. So a gateway of many sites holds each until a moment that
// all nodes agree on. It goes by sites and not by scans, since a site that sends its backlog one by one would only be slowed.
// See journal/speed-scans.md.

const (
	departEveryMs = 25
	// One departure is so long before each second's revision 0 is cut, which is time enough to reach the leader.
	departBeforeCutMs = 10
	// With fewer sites in a second, most scans would still leave alone.
	manySites = 32
)

// departures counts the sites that have sent a scan in each second.
type departures struct {
	mu          sync.Mutex
	second      int64
	sites, last int // in that second so far, and in the one before
}

// passenger is a site's part in that.
type passenger struct{ countedSecond int64 }

// wait returns how long a site's scan is to be held.
func (d *departures) wait(p *passenger, nowMs int64) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch second := nowMs / 1000; {
	case second == d.second+1:
		d.second, d.sites, d.last = second, 0, d.sites
	case second != d.second:
		d.second, d.sites, d.last = second, 0, 0
	}
	if p.countedSecond != d.second {
		p.countedSecond = d.second
		d.sites++
	}
	if d.last < manySites {
		return 0
	}
	sinceMs := (nowMs - sector.GraceMs + departBeforeCutMs) % departEveryMs
	return time.Duration((departEveryMs-sinceMs)%departEveryMs) * time.Millisecond
}
