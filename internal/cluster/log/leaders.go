package log

import "coastpic/internal/cluster/log/broker"

// shareLeadership hands one region to another replica, if that node leads at least two fewer.
func (l *Log) shareLeadership(s *store) {
	regions, led, fit := l.Regions(), map[string]int{}, map[string]bool{}
	for _, region := range regions {
		led[region.Leader]++
	}
	_, absent := l.roster.attendance()
	for _, b := range l.roster.beats() {
		// A leader that some follower cannot hear would be unseated again and again.
		fit[b.Name] = b.fresh() && b.NotReady == "" && !b.Busy && !b.SlowDisk && b.Unheard <= len(absent)
	}
	for _, region := range regions {
		if region.Leader != l.config.Name || region.moving(l.config.Replicas) {
			continue
		}
		for node := range region.Lag {
			if fit[node] && led[node]+2 <= led[l.config.Name] && s.handOver(region.ID, node) {
				return
			}
		}
	}
}

// SetBusy says whether this node has too much to do to be handed more regions to lead. It may still be elected.
func (l *Log) SetBusy(busy bool) { l.busy.Store(busy) }

func (r RegionState) moving(replicas int) bool { return len(r.Replicas) > replicas }

// handOver refuses a node that is behind: such a leader stalls the log.
func (s *store) handOver(region, node string) bool {
	group := s.groups()[region]
	if group == nil {
		return false
	}
	for _, peer := range group.Peers() {
		if peer.ID == broker.ID(node) && peer.Lag == 0 && group.IsFollowerCaughtUp(peer.ID) {
			return group.StepDown(peer.ID) == nil
		}
	}
	return false
}
