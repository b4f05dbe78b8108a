package planner

import "coastpic/internal/cluster/log/placement"

const (
	// Nothing is done for calmMs after any trouble, nor for a node that has been busy for less than lastsMs.
	calmMs, lastsMs = 30_000, 8000
	// mostLate is the share of the reports that may be late or repeats. More are a backlog, which slows the steps only until it is logged.
	mostLate = 0.25
)

// Sample is one look at a cluster. Without Nodes, it only keeps the planner's memory up to date.
type Sample struct {
	Cluster
	TimeMs int64
	// Troubled means that a node has just come or gone, or an upgrade is under way.
	Troubled bool
	// Reports counts all that the nodes have judged so far, and Late those that were late or repeats. They fall if a node does not answer.
	Reports, Late int
}

// Planner is what is remembered of earlier samples. Its zero value has seen none.
type Planner struct {
	timeMs, troubledMs int64
	reports, late      int
	// busyMs has, by node, its time over Busy less its time under that, up to lastsMs. The map is only ever replaced.
	busyMs map[string]int64
}

// Next returns the move to make after a sample, or the zero one. The caller takes the next once that is done.
func (p Planner) Next(s Sample) (Planner, placement.Move) {
	next := p
	next.timeMs, next.reports, next.late, next.busyMs = s.TimeMs, s.Reports, s.Late, map[string]int64{}
	if s.Troubled || p.troubledMs == 0 {
		next.troubledMs = s.TimeMs
	}
	if s.Reports > p.reports && float64(s.Late-p.late) > mostLate*float64(s.Reports-p.reports) {
		return next, placement.Move{}
	}
	sinceMs := min(s.TimeMs-p.timeMs, lastsMs/4) // the caller may have stalled too
	for _, sector := range s.Sectors {
		for _, node := range sector.Replicas {
			next.busyMs[node] = max(0, p.busyMs[node]-sinceMs)
			if s.Load(node) > Busy {
				next.busyMs[node] = min(lastsMs, p.busyMs[node]+sinceMs)
			}
			if next.busyMs[node] < lastsMs {
				s.newlyBusy = append(s.newlyBusy, node)
			}
		}
	}
	if s.TimeMs < next.troubledMs+calmMs {
		return next, placement.Move{}
	}
	move, _ := s.Advise()
	if move != (placement.Move{}) {
		clear(next.busyMs) // steps are slow while a new replica catches up, and the roles may change
	}
	return next, move
}
