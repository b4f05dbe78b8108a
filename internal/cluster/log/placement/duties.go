package placement

import (
	"cmp"
	"maps"
	"slices"
)

// A majority of a sector's replicas compute, and the rest only record. Every node works out which, from the same facts.

// recordingShare is what a recorder costs, beside a replica that computes.
const recordingShare = 0.2

// Duty is a sector's log, and how many of its replicas must compute. Its Load is an estimate on which all the nodes agree.
type Duty struct {
	Log
	Computing int
}

// Recorders lists nodes by sector.
type Recorders map[string][]string

// Assign returns the replicas that are to record while all is well. The wishes name some, the first choice first, and any that
// holds no replica is passed over. The rest are chosen to spread the work.
func Assign(duties []Duty, wishes Recorders) Recorders {
	recorders, work := assign(duties, wishes)
	for improved := true; improved; { // the sum of the squares falls with each exchange
		improved = false
		for _, d := range duties {
			for i, recorder := range recorders[d.ID] {
				busiest := slices.MaxFunc(except(d.Replicas, recorders[d.ID]), lessBusy(work))
				if work[recorder]+d.Load < work[busiest] && !slices.Contains(wishes[d.ID], recorder) {
					work[recorder], work[busiest] = work[recorder]+d.Load, work[busiest]-d.Load
					recorders[d.ID][i], improved = busiest, true
				}
			}
		}
	}
	return recorders
}

// assign gives each sector in turn, from the heaviest, to the holders that have the least to do so far.
func assign(duties []Duty, wishes Recorders) (_ Recorders, work map[string]float64) {
	recorders, work := Recorders{}, map[string]float64{}
	for _, d := range slices.SortedStableFunc(slices.Values(duties), func(a, b Duty) int { return cmp.Compare(b.Load, a.Load) }) {
		holders := slices.Sorted(slices.Values(d.Replicas))
		slices.SortStableFunc(holders, lessBusy(work))
		for _, wished := range slices.Backward(wishes[d.ID]) {
			if slices.Contains(holders, wished) {
				holders = append(without(holders, wished), wished)
			}
		}
		computing := min(len(holders), d.Computing)
		for _, node := range holders[:computing] {
			work[node] += d.Load
		}
		recorders[d.ID] = holders[computing:]
	}
	return recorders, work
}

func lessBusy(work map[string]float64) func(a, b string) int {
	return func(a, b string) int { return cmp.Compare(work[a], work[b]) }
}

func except(nodes, others []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(others, node) })
}

// Found returns the replicas of a new cluster's sectors, of which only the ids and loads are given. They are dealt out in turn,
// unless it leaves the busiest node less to do if the heaviest choose first.
func (r Roles) Found(sectors []Log, nodes []string, replicas int) map[string][]string {
	dealt := slices.Clone(sectors)
	for i := range dealt {
		dealt[i].Replicas = r.Initial(i, nodes, replicas)
	}
	best := dealt
	if packed := r.pack(sectors, nodes, replicas); r.mostWork(packed) < r.mostWork(dealt) {
		best = packed
	}
	placed := map[string][]string{}
	for _, s := range best {
		placed[s.ID] = s.Replicas
	}
	return placed
}

// pack places all the replicas that will compute, and then those that will record.
func (r Roles) pack(sectors []Log, nodes []string, replicas int) []Log {
	sectors = slices.SortedStableFunc(slices.Values(sectors), func(a, b Log) int { return cmp.Compare(b.Load, a.Load) })
	computing := replicas/2 + 1
	var placed []Log
	for i, s := range sectors {
		sectors[i].Replicas = r.Centres.Extend(placed, nil, except(nodes, r.Witnesses), computing)
		placed = append(placed, Log{s.ID, s.Load, sectors[i].Replicas})
	}
	for i, s := range sectors {
		sectors[i].Replicas = r.Extend(placed, s.Replicas, nodes, replicas-computing)
		placed = append(placed, Log{s.ID, recordingShare * s.Load, except(sectors[i].Replicas, s.Replicas)})
	}
	return sectors
}

// mostWork is the load of the busiest node, with what it would only record.
func (r Roles) mostWork(sectors []Log) float64 {
	duties := make([]Duty, len(sectors))
	for i, s := range sectors {
		duties[i] = Duty{Log{s.ID, s.Load, except(s.Replicas, r.Witnesses)}, len(s.Replicas)/2 + 1}
	}
	recorders, work := Assign(duties, nil), []Log{}
	for _, d := range duties {
		work = append(work, Log{d.ID, d.Load, except(d.Replicas, recorders[d.ID])}, Log{d.ID, recordingShare * d.Load, recorders[d.ID]})
	}
	return slices.Max(append(slices.Collect(maps.Values(loads(work))), 0))
}
