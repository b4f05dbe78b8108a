package replica

import (
	"slices"
	"strings"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/coast"
)

// Estimates gives each sector a load by the weights of the sites that stand in it. That is rough, but is known before any report, and to every node.
func Estimates(layout *coast.Layout) []placement.Log {
	sectors := make([]placement.Log, len(layout.Sectors))
	for index, s := range layout.Sectors {
		sectors[index] = placement.Log{ID: s.ID, Load: 1}
	}
	weights := layout.Coast.Weights()
	for _, site := range layout.Coast.Sites {
		sectors[layout.SectorAt(site.Lat, site.Lon)].Load += weights[site.ID]
	}
	return sectors
}

// duties works out a node's roles.
type duties struct {
	layout    *coast.Layout
	estimates []placement.Log // of that
}

// duty is what a node knows of the roles in one sector.
type duty struct {
	spare  bool   // its own replica is to record while all is well
	keeper string // the node that goes on computing, when they are short of cores
}

// of returns a node's duties by sector.
func (d *duties) of(node string, layout *coast.Layout, placements map[string]log.State, wishes placement.Recorders) []duty {
	if layout != d.layout {
		d.layout, d.estimates = layout, Estimates(layout)
	}
	all := make([]placement.Duty, len(d.estimates))
	for index, s := range d.estimates {
		s.Replicas = placements[s.ID].Replicas
		all[index] = placement.Duty{Log: s, Computing: len(placements[s.ID].Members)/2 + 1}
	}
	recorders, own := placement.Assign(all, wishes), make([]duty, len(all))
	for index, s := range all {
		own[index].spare = slices.Contains(recorders[s.ID], node)
		all[index].Replicas, all[index].Computing = except(s.Replicas, recorders[s.ID]), 1
	}
	doubles := placement.Assign(all, nil)
	for index, s := range all {
		own[index].keeper = strings.Join(except(s.Replicas, doubles[s.ID]), "") // one, or none
	}
	return own
}

func except(nodes, others []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(others, node) })
}

func (r *replica) duty() duty {
	if all := *r.duties.Load(); r.index < len(all) {
		return all[r.index]
	}
	return duty{}
}
