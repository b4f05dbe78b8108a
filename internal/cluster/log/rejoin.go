package log

import (
	"slices"
	"time"

	"coastpic/internal/cluster/log/broker"
)

// escort sees one Raft group of this node through faults, its own and its leader's. It changes no entry,
// term or vote. One goroutine uses it.
type escort struct {
	region string // empty for the metadata

	group   broker.Group
	muted   bool
	index   uint64
	rewound bool
	ledIn   uint64 // the term in which this node led at the last step, or zero
}

func (e *escort) step(r *roster, group broker.Group) {
	if group == nil {
		return
	}
	if group != e.group {
		*e = escort{region: e.region, group: group}
		broker.UseSmallBlocks(group)
	}
	e.mute(r)
	e.succeed(r)
	e.reclaim()
	e.hurry()
	e.honourOverride(r)
}

// vouch makes the vote of an empty log count, if it is empty only because this node was away when the log was made
// or moved here. Otherwise two sound replicas could not elect a leader, and a third at the gate would wait for good.
// A node in doubt vouches only for a log that was never put to use, and of which nobody present has anything.
func (l *Log) vouch(r *replica) {
	group := r.stream.Group()
	if _, _, records := r.stream.Span(); group == nil || records > 0 {
		return
	}
	if !l.disk.current().Doubted || !l.Founded(r.region) && l.roster.holders(r.region, 1) == 0 {
		broker.VouchForEmptyLog(group)
	}
}

// honourOverride makes the vote of an empty log count, if an administrator has let its node in.
// JetStream would ignore it unless every member voted. The size of a majority stays as it is.
func (e *escort) honourOverride(r *roster) {
	switch rescuing := e.group.InRescue(); {
	case !rescuing && e.group.Leaderless() && r.anotherOverridden():
		_, _, _ = e.group.RescueQuorum(e.group.QuorumNeeded()) // it refuses if this log is empty too
	case rescuing && e.group.Leader():
		// This ends the rescue, which would keep the majority from growing with the group.
		_ = e.group.AdjustClusterSize(e.group.ClusterSize())
	}
}

// mute stands in for the pre-vote that JetStream lacks. A node that campaigns while it is cut off
// comes back with a higher term, and unseats every leader. So does one whose timers run out while it waits for its disk.
func (e *escort) mute(r *roster) {
	unfit := r.beatOf(e.group.ID()).SlowDisk || e.muted && !hearsLeader(e.group)
	muted := r.cutOff() || unfit && r.anotherLeads(e.region)
	if muted != e.muted {
		e.muted = muted
		e.group.SetObserver(muted)
	}
}

// hurry helps a former leader shed the entries that it never committed. JetStream drops them one at
// a time, and after every other one waits 2 s for an answer that will not come.
func (e *escort) hurry() {
	index, _, _ := e.group.Progress()
	if e.rewound && index == e.index {
		broker.RestartCatchUp(e.group)
	}
	e.rewound, e.index = index < e.index, index
}

func hearsLeader(group broker.Group) bool {
	leader := group.GroupLeader()
	for _, peer := range group.Peers() {
		if peer.ID == leader {
			return peer.Current
		}
	}
	return false
}

// cutOff reports whether this node has just lost touch with the majority.
func (r *roster) cutOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := 0
	for _, name := range r.voters {
		if name == r.self || time.Since(r.heard[name].at) < r.lateness.patience() {
			heard++
		}
	}
	return heard <= len(r.voters)/2
}

func (r *roster) anotherLeads(region string) bool {
	patience := r.patience()
	return slices.ContainsFunc(r.beats(), func(b heardBeat) bool {
		if b.Name == r.self || time.Since(b.at) > patience {
			return false
		}
		if region == "" {
			return b.Metadata != nil && b.Metadata.Leads
		}
		return slices.ContainsFunc(b.Replicas, func(v replicaBeat) bool { return v.Region == region && v.Leads })
	})
}

func (r *roster) anotherOverridden() bool {
	return slices.ContainsFunc(r.beats(), func(b heardBeat) bool { return b.Name != r.self && b.fresh() && b.Overridden })
}
