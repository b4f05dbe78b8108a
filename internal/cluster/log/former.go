package log

import (
	"fmt"
	"maps"
	"slices"

	"coastpic/internal/cluster/log/gate"
)

// A node that misses a move still believes in the old members of a log, and could be elected by those of them that
// have forgotten it: one that dropped it and is given it again, or one that lost its disk. This file keeps them apart.

// tenure brings the seal's record up to date with the replicas that this node has now.
func (l *Log) tenure(s *store, seal gate.Seal) gate.Tenure {
	held := slices.Collect(maps.Keys(s.replicas()))
	if !s.caughtUp.Load() { // JetStream may not have started every replica yet
		held = append(held, seal.Tenure.Held...)
	}
	voters, _ := l.roster.attendance()
	return seal.Tenure.Holding(held, voters).Without(func(region, voter string) bool {
		return voter == l.config.Name || !slices.Contains(voters, voter) || l.roster.knowsItHasLeft(voter, region)
	})
}

// knowsItHasLeft reports whether a voter is known not to count this node among a log's members.
func (r *roster) knowsItHasLeft(voter, region string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.heard[voter]
	return b.fresh() && b.NotReady == "" && !slices.ContainsFunc(b.Replicas, func(view replicaBeat) bool {
		return view.Region == region && (len(view.Members) == 0 || slices.Contains(view.Members, r.self))
	})
}

// clearWayFor returns nil if a log may be given to these replicas. If a newcomer waits only for the absent node
// that it is to replace, that node is fenced: it may never return.
func (l *Log) clearWayFor(region string, replicas []string) error {
	var members []string
	for _, state := range l.Regions() {
		if state.ID == region {
			members = state.Replicas
		}
	}
	_, absent := l.roster.attendance()
	for _, b := range l.roster.beats() {
		if !slices.Contains(replicas, b.Name) || slices.Contains(members, b.Name) {
			continue
		}
		if !b.fresh() || b.NotReady != "" || slices.ContainsFunc(b.Replicas, func(view replicaBeat) bool { return view.Region == region }) {
			return fmt.Errorf("%s is not ready to take %s", b.Name, region)
		}
		unaware := b.Unaware[region]
		if len(unaware) == 0 {
			continue
		}
		replaced := slices.Contains(absent, unaware[0]) && slices.Contains(members, unaware[0]) && !slices.Contains(replicas, unaware[0])
		if len(unaware) == 1 && replaced {
			l.roster.raiseFences(b.Fences.Raised(unaware))
		}
		return fmt.Errorf("%s has had %s before, and %v may not know that it left: start them if they are down", b.Name, region, unaware)
	}
	return nil
}

// mayHaveMissedMoves reports whether another node has applied more of the metadata than this one. That is so for a
// moment after each entry, so it counts only if this node has been out of touch.
func (r *roster) mayHaveMissedMoves(outOfTouch bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var own metadataBeat
	if m := r.heard[r.self].Metadata; m != nil {
		own = *m
	}
	if own.Led && !outOfTouch {
		return false
	}
	for _, b := range r.heard {
		if b.fresh() && b.Metadata != nil && b.Metadata.Applied > own.Applied {
			return true
		}
	}
	return false
}
