package census

import (
	"maps"
	"slices"
	"sync"

	"coastpic/internal/cluster/gateway"
)

// trafficMemory keeps what each node last said of its sites' traffic, so that the counts outlast that node.
type trafficMemory struct {
	mu      sync.Mutex
	last    map[string]Return          // by node
	earlier map[string]gateway.Traffic // by site: of nodes' runs before a restart
}

func (m *trafficMemory) note(r Return) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last == nil {
		m.last, m.earlier = map[string]Return{}, map[string]gateway.Traffic{}
	}
	if last := m.last[r.Node]; last.StartedMs != r.StartedMs {
		AddTraffic(m.earlier, last.Traffic)
	}
	m.last[r.Node] = r.onlyTraffic()
}

// besides returns all the traffic that some returns, which have been noted, do not count.
func (m *trafficMemory) besides(returns []Return) map[string]gateway.Traffic {
	m.mu.Lock()
	defer m.mu.Unlock()
	sum := map[string]gateway.Traffic{}
	maps.Copy(sum, m.earlier)
	for name, last := range m.last {
		if !slices.ContainsFunc(returns, func(r Return) bool { return r.Node == name }) {
			AddTraffic(sum, last.Traffic)
		}
	}
	return sum
}

// AddTraffic adds each site's counts to a sum.
func AddTraffic(to, from map[string]gateway.Traffic) {
	for id, t := range from {
		sum := to[id]
		sum.Add(t)
		to[id] = sum
	}
}

func (r Return) onlyTraffic() Return {
	return Return{Node: r.Node, StartedMs: r.StartedMs, Traffic: r.Traffic}
}
