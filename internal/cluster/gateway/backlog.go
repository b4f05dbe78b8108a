package gateway

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/throttle"
)

// To be sent the mere head of a scan costs a fifteenth of what the cluster spends on logging it. After a long outage each of
// thousands comes again every second or two, and that takes the cores which could log them. So in a storm a node
// takes only as much of a sector's backlog as it can answer in time, and parks the other sites' connections until their turn.
const (
	// What a node can answer before the sites give up, and what keeps it busy until another site's scans have come.
	mostBacklog, ampleBacklog = 768, 256
	// An outage ends at one moment for all of a backlog, which then goes from node to node in a herd, while the other nodes stand idle.
	// So this many of a site's scans are sent on at once, before its connection is parked. A careful site has left long before.
	sentOn = 24
	// A site's scans come only some seconds after its release. So releases begin slowly after each parking, and quicken.
	firstReleasesPerSecond, moreReleasesPerSecond = 5, 2
	// A parked site's fresh scans do not come here either, so it has its turn after this long in any case.
	longestParking = 30 * time.Second
)

var errBacklogFull = errors.New("this node has as many late scans as it can take: send this one again, to another node if you can")

// unknownHome stands for every sector while the node cannot check tokens.
const unknownHome = -1

// backlog is one sector's at this node.
type backlog struct {
	storm *storm
	scans atomic.Int64
	yield yield

	mu     sync.Mutex
	parked []parked // in order of arrival
}

type parked struct {
	since    time.Time
	released chan struct{}
}

func (g *Gateway) backlogOf(home int) *backlog {
	b, known := g.backlogs.Load(home)
	if !known {
		b, _ = g.backlogs.LoadOrStore(home, &backlog{storm: g.storm, yield: yield{turn: make(chan struct{}, 1)}})
	}
	return b.(*backlog)
}

// enter counts one more scan, and reports whether there is room for it. Either way, the caller must leave.
func (b *backlog) enter(r *http.Request) bool {
	scans, c := b.scans.Add(1), throttle.Of(r)
	if c == nil || !b.storm.rages() || scans <= mostBacklog {
		return true
	}
	if c.CountRefusal() >= sentOn {
		b.park(c)
	}
	return false
}

func (b *backlog) leave() { b.scans.Add(-1) }

func (b *backlog) park(c *throttle.Conn) {
	p := parked{time.Now(), make(chan struct{})}
	if !c.Park(p.released) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.parked = append(b.parked, p); len(b.parked) == 1 {
		go b.releaseAll()
	}
}

// releaseAll returns when none is parked. Until then the storm is not over, however quiet the node is.
func (b *backlog) releaseAll() {
	for pause := time.Second; pause > 0; pause = b.releaseIfDue() {
		b.storm.note()
		time.Sleep(pause)
	}
}

// releaseIfDue gives the next site its turn, if there is room. It returns the pause before the one after, or 0 if none is left.
func (b *backlog) releaseIfDue() (pause time.Duration) {
	room := b.scans.Load() < ampleBacklog
	b.mu.Lock()
	defer b.mu.Unlock()
	first, last := b.parked[0], b.parked[len(b.parked)-1]
	if room || time.Since(first.since) > longestParking {
		close(first.released)
		b.parked = b.parked[1:]
	}
	if len(b.parked) == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / (firstReleasesPerSecond + moreReleasesPerSecond*time.Since(last.since).Seconds()))
}
