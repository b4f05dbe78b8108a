package log

import (
	"bytes"
	"time"

	"coastpic/internal/cluster/log/consensus"
)

// A round of Raft costs every replica a sync and some wakes, however little it carries. So the leader of a busy log gathers
// large records for a moment. A small one, such as a tick, waits for nothing and takes the others along (journal/transport.md).
const (
	busyBytesPerS                    = 1 << 20
	gatherFor                        = 10 * time.Millisecond
	leastGatheredBytes, mostGathered = 1 << 10, 32
)

// gathering is guarded by the group's mutex.
type gathering struct {
	requests   []consensus.Request
	proposedAt time.Time
}

// gather proposes in the order of its calls, and does not keep the request's bytes.
func (g *group) gather(r consensus.Request) {
	g.do(func(core *consensus.Group) {
		wait := gatherFor - time.Since(g.proposedAt)
		if wait <= 0 || g.logged.perS < busyBytesPerS || len(r.Proposal) < leastGatheredBytes || len(g.requests) >= mostGathered {
			g.requests = append(g.requests, r)
			g.proposeGathered(core)
			return
		}
		g.requests = append(g.requests, consensus.Request{From: r.From, Proposal: bytes.Clone(r.Proposal)})
		if len(g.requests) == 1 {
			time.AfterFunc(wait, func() { g.do(g.proposeGathered) })
		}
	})
}

func (g *group) proposeGathered(core *consensus.Group) {
	if len(g.requests) > 0 {
		core.Propose(g.requests...)
		g.requests, g.proposedAt = nil, time.Now()
	}
}
