package log

import (
	"hash/crc32"
	"slices"
	"time"

	"coastpic/internal/cluster/log/broker"
)

// Raft leaves a lost leader to random timers, of which the slowest region's decides the delay, and
// never replaces a slow one. The beats know more, so they pick an heir, which campaigns at once. That is
// only ever an early timer: who may win is still for Raft to say.

// succeed has this node campaign if it is the heir of a leader that is lost, deaf or slow.
func (e *escort) succeed(r *roster) {
	leader := e.group.GroupLeader()
	if e.muted || leader == "" || leader == e.group.ID() {
		return
	}
	b, patience := r.beatOf(leader), r.patience()
	lost := (time.Since(b.at) > patience || !b.Storing) && silentFor(e.group, leader) > patience+beatInterval
	if (lost || b.Deaf || b.SlowDisk) && e.heir(r, patience) == e.group.ID() {
		broker.Campaign(e.group)
	}
}

// heir returns the same member on every node, and different ones for different regions. It returns none
// unless a majority is fit to go on.
func (e *escort) heir(r *roster, patience time.Duration) string {
	fit := slices.DeleteFunc(e.group.PeerNames(), func(id string) bool {
		b := r.beatOf(id)
		return time.Since(b.at) > patience || b.NotReady != "" || b.Deaf || b.SlowDisk
	})
	if len(fit) < e.group.QuorumNeeded() {
		return ""
	}
	slices.Sort(fit)
	return fit[int(crc32.ChecksumIEEE([]byte(e.region))>>1)%len(fit)]
}

// reclaim has a leader campaign again soon if a higher term has unseated it and nobody has won. A node
// that wakes from a freeze does that: its timers fire before it can know better.
func (e *escort) reclaim() {
	term := e.group.Term()
	if e.ledIn > 0 && term > e.ledIn && e.group.Leaderless() {
		_ = e.group.Campaign() // after 50 to 200 ms, unless a leader is heard first
	}
	if e.ledIn = 0; e.group.Leader() {
		e.ledIn = term
	}
}

func silentFor(group broker.Group, id string) time.Duration {
	for _, peer := range group.Peers() {
		if peer.ID == id {
			return time.Since(peer.Last)
		}
	}
	return 0
}

// beatOf takes what a Raft group calls a node.
func (r *roster) beatOf(id string) heardBeat {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard[r.names[id]]
}
