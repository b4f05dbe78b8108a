package log

import (
	"time"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/placement"
)

// advisedFor is how many looks in a row must find a handover worthwhile, so that a passing burst moves no lead.
const advisedFor = 4

// newLeadSharing returns a duty that hands one region to another replica, if that would have pictures drawn sooner.
func (l *Log) newLeadSharing() func(*store) {
	var before map[placement.Move]int
	return func(s *store) {
		moves, looks := placement.Handovers(l.leads(), l.config.Name), map[placement.Move]int{}
		for _, move := range moves {
			looks[move] = before[move] + 1
		}
		before = looks
		for _, move := range moves {
			if looks[move] >= advisedFor && s.handOver(move.Region, move.To) {
				l.config.Logger.Info("handed over a region's lead", "region", move.Region, "to", move.To)
				return
			}
		}
	}
}

func (l *Log) leads() (leads []placement.Lead) {
	costsMs, fit := map[string]map[string]int64{}, map[string]bool{}
	_, absent := l.roster.attendance()
	for _, b := range l.roster.beats() {
		// A leader that some follower cannot hear would be unseated again and again.
		fit[b.Name] = b.fresh() && b.NotReady == "" && !b.Busy && !b.SlowDisk && b.Unheard <= len(absent)
		for _, r := range b.Replicas {
			if costsMs[r.Region] == nil {
				costsMs[r.Region] = map[string]int64{}
			}
			costsMs[r.Region][b.Name] = r.CostMs
		}
	}
	for _, region := range l.Regions() {
		lead := placement.Lead{Region: region.ID, Leader: region.Leader, CostsMs: costsMs[region.ID]}
		for node := range region.Lag {
			if fit[node] && node != region.Leader && !region.moving(l.config.Replicas) {
				lead.Heirs = append(lead.Heirs, node)
			}
		}
		leads = append(leads, lead)
	}
	return leads
}

// SetCost says how long this node takes over a region's picture, whether or not it leads.
func (l *Log) SetCost(region string, cost time.Duration) {
	if s := l.store.Load(); s != nil {
		if r := s.replicas()[region]; r != nil {
			r.costMs.Store(cost.Milliseconds())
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
