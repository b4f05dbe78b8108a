package planner

import "slices"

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
	// Changing means that a sector is about to divide, or its halves have yet to part. The loads then say nothing of what will be.
	Changing bool
	// Reports counts all that the nodes have judged so far, and Late those that were late or repeats. They fall if a node does not answer.
	Reports, Late int
}

// Planner is what is remembered of earlier samples. Its zero value has seen none.
type Planner struct {
	timeMs, troubledMs int64
	reports, late      int
	// busyMs has, by node, its time over Busy less its time under that, up to lastsMs. The map is only ever replaced.
	busyMs map[string]int64
	pasts  map[string]past // by sector. Likewise
}

// Next returns the change to make after a sample, or the zero one. The caller takes the next once that is done.
func (p Planner) Next(s Sample) (Planner, Action) {
	next := p
	next.timeMs, next.reports, next.late, next.busyMs = s.TimeMs, s.Reports, s.Late, map[string]int64{}
	next.pasts = p.follow(s)
	if s.Troubled || p.troubledMs == 0 {
		next.troubledMs = s.TimeMs
	}
	if s.Changing || s.Reports > p.reports && float64(s.Late-p.late) > mostLate*float64(s.Reports-p.reports) {
		return next, Action{}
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
		return next, Action{}
	}
	s.Sectors = slices.Clone(s.Sectors)
	for i, sector := range s.Sectors {
		s.Sectors[i].Divisible = sector.Divisible && next.pasts[sector.ID].allowsDividing(sector, s.TimeMs)
	}
	action, _ := s.Advise()
	if action.Divide { // if that comes to nothing, others have their turn
		own := next.pasts[action.Sector]
		own.wholeUntilMs = s.TimeMs + 2*lastsMs
		next.pasts[action.Sector] = own
	}
	if action != (Action{}) {
		clear(next.busyMs) // steps are slow while a new replica catches up, and the roles may change
	}
	return next, action
}

// past is what is remembered of one sector.
type past struct {
	bytesPerS    float64 // of late
	wholeUntilMs int64   // it is not to divide before then
	coldUntilMs  int64   // its vessels are new until then
}

// allowsDividing lets a cold sector divide only if it will be busy once it is warm too. Each second that it waits adds to the
// finals that it must run at its fork.
func (p past) allowsDividing(s Sector, nowMs int64) bool {
	const coldCostsTimes = 4 // at most
	mayCalmDown := slices.ContainsFunc(s.computing(), func(node string) bool { return s.Loads[node] <= coldCostsTimes*Busy })
	return nowMs > p.wholeUntilMs && (nowMs > p.coldUntilMs || !mayCalmDown)
}

// follow notices sites that begin at once. Every vessel is then new, and the steps cost several times what they will.
func (p Planner) follow(s Sample) map[string]past {
	const coldForMs, averagedMs, leap = 45_000, 10_000, 3
	pasts, weight := map[string]past{}, min(1, float64(s.TimeMs-p.timeMs)/averagedMs)
	for _, sector := range s.Sectors {
		own, known := p.pasts[sector.ID]
		if !known { // a new half's log leaps too, but its vessels are not new
			for _, other := range p.pasts {
				own.bytesPerS = max(own.bytesPerS, other.bytesPerS)
			}
		}
		if sector.BytesPerS > leap*own.bytesPerS {
			own.coldUntilMs = s.TimeMs + coldForMs
		}
		own.bytesPerS += weight * (sector.BytesPerS - own.bytesPerS)
		pasts[sector.ID] = own
	}
	return pasts
}
