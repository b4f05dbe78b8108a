package log

import "slices"

// topUp gives one more replica to a log that was made in too small a cluster, or that one centre has taken over.
func (l *Log) topUp() {
	for _, s := range l.allLogs() {
		if len(s.Lag) != len(s.wanted) {
			continue
		}
		more := s.wanted
		if len(s.wanted) < l.config.Replicas {
			more = l.extend(s.wanted, 1)
		} else if owed := l.owedPlaces(s.wanted); len(owed) > 0 {
			more = l.roles().Extend(weigh(l.Logs()), s.wanted, those(l.targets(""), func(node string) bool { return slices.Contains(owed, node) }), 1)
		}
		if len(more) > len(s.wanted) {
			_ = l.place(s.ID, slices.Sorted(slices.Values(more))) // the next look asks again
		}
	}
}

// owedPlaces returns the nodes of any of two centres that has less than its half of a log's replicas. A cluster that has always been in
// one centre owes a second nothing until it is rebalanced.
func (l *Log) owedPlaces(replicas []string) []string {
	voters, roles := l.staying(), l.roles()
	if !roles.AreTwoCentres(voters) || !roles.AreTwoCentres(replicas) && !l.savesInBoth(Directory) && l.Admits(Directory) == 0 {
		return nil
	}
	half, sizes := roles.Replicas(voters, l.config.Replicas)/2, roles.Sizes(replicas)
	return those(voters, func(node string) bool { return sizes[roles.Centres[node]] < half })
}

// extend returns a log's replicas with up to so many more ready nodes. Of two centres, neither gets more than half of the places, unless
// the other is silent. It then gets three, so that it can spare a node. They stay when the other returns, until a rebalance.
func (l *Log) extend(replicas []string, more int) []string {
	voters, roles, targets, logs := l.staying(), l.roles(), l.targets(""), weigh(l.Logs())
	if !roles.AreTwoCentres(voters) || len(targets) == len(voters) {
		return roles.Extend(logs, replicas, targets, more)
	}
	places := (roles.Replicas(voters, l.config.Replicas) + 1) / 2
	if heard := those(voters, func(node string) bool { return l.peers.last(node).fresh() }); !roles.AreTwoCentres(heard) {
		places = max(places, DefaultReplicas)
	}
	for range more {
		hasPlace := func(node string) bool { return roles.Sizes(replicas)[roles.Centres[node]] < places }
		replicas = roles.Extend(logs, replicas, those(targets, hasPlace), 1)
	}
	return replicas
}
