package log

import "coastpic/internal/cluster/log/broker"

// shareLeadership hands one region to another replica, if that node leads at least two fewer. It
// never chooses one that is catching up: such a leader stalls the log.
func (l *Log) shareLeadership(s *store) {
	regions, led, ready := l.Regions(), map[string]int{}, map[string]bool{}
	for _, region := range regions {
		led[region.Leader]++
	}
	for _, node := range l.Nodes() {
		ready[node.Name] = node.NotReady == ""
	}
	for _, region := range regions {
		r := s.replicas()[region.ID]
		if r == nil || region.Leader != l.config.Name || region.moving(l.config.Replicas) {
			continue
		}
		group := r.stream.Group()
		for node := range region.Lag {
			if ready[node] && led[node]+2 <= led[l.config.Name] && group != nil && keepsUp(group, node) {
				_ = group.StepDown(broker.ID(node)) // it fails only if this node no longer leads
				return
			}
		}
	}
}

func (r RegionState) moving(replicas int) bool { return len(r.Replicas) > replicas }

func keepsUp(group broker.Group, node string) bool {
	for _, peer := range group.Peers() {
		if peer.ID == broker.ID(node) {
			return peer.Lag == 0 && group.IsFollowerCaughtUp(peer.ID)
		}
	}
	return false
}
