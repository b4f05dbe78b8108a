package log

import (
	"fmt"
	"slices"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/gate"
)

// A node that misses a move still believes in the old members of a log, and could make a majority with one of them that
// has forgotten it: one that dropped it and is given it again, or one that lost its disk. This file keeps them apart.

// tenure brings the seal's record up to date with the replicas that this node has now.
func (l *Log) tenure(s *store, seal gate.Seal) gate.Tenure {
	voters, _ := l.roster.attendance()
	tenure, replicas := seal.Tenure, s.replicas()
	for region, r := range replicas {
		if view := r.view.Load(); view != nil && view.Current && len(view.Members) > 0 {
			tenure = tenure.Holding(region, view.Members, view.Last)
		} else if _, held := tenure.Members[region]; !held {
			tenure = tenure.Holding(region, nil, 0)
		}
	}
	for region := range tenure.Members {
		if replicas[region] == nil && s.caughtUp.Load() { // before that, JetStream may not have started it yet
			tenure = tenure.Dropping(region, voters)
		}
	}
	return tenure.Without(func(u gate.Unaware) bool {
		return u.Node == l.config.Name || !u.Ousted && !slices.Contains(voters, u.Node) || l.roster.hasLearnt(u)
	})
}

func (r *roster) hasLearnt(u gate.Unaware) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.heard[u.Node]
	if !b.fresh() || b.NotReady != "" {
		return false
	}
	view, holds := b.replica(u.Region)
	if u.Ousted {
		return !holds || view.Last > u.Last // if so, it has been given the log again
	}
	return !holds || len(view.Members) > 0 && !slices.Contains(view.Members, r.self)
}

// clearWayFor returns nil if a log may pass from its members to other replicas. If a newcomer waits only for
// the absent node that it is to replace, that node is fenced: it may never return.
func (l *Log) clearWayFor(region string, members, replicas []string) error {
	if len(members) > len(replicas) {
		return fmt.Errorf("%s is still moving among %v", region, members)
	}
	_, absent := l.roster.attendance()
	for _, b := range l.roster.beats() {
		if !slices.Contains(replicas, b.Name) || slices.Contains(members, b.Name) {
			continue
		}
		if _, holds := b.replica(region); holds || !b.fresh() || b.NotReady != "" {
			return fmt.Errorf("%s is not ready to take %s", b.Name, region)
		}
		var unaware []string
		for _, u := range b.Unaware {
			if u.Region == region && !u.Ousted {
				unaware = append(unaware, u.Node)
			}
		}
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

// ousted returns the other nodes that may not know that a log was moved away from them. A node that has lost its
// disk must fence them. It fails while one of them is running, since that one may be needed, and will soon know.
func (l *Log) ousted() (names []string, err error) {
	for _, witness := range l.roster.beats() {
		for _, u := range witness.Unaware {
			if !u.Ousted || u.Node == l.config.Name || !witness.fresh() {
				continue
			}
			if b := l.roster.beatOf(broker.ID(u.Node)); b.fresh() && b.Storing {
				return nil, fmt.Errorf("%s has yet to learn that %s has moved: let it reach the others, or stop it", u.Node, u.Region)
			}
			names = append(names, u.Node)
		}
	}
	return names, nil
}
