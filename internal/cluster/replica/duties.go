package replica

import (
	"slices"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/coast"
)

// Estimates gives each sector a load by the sites that stand in it. That is rough, but is known before any report, and to every node.
func Estimates(layout *coast.Layout) []placement.Log {
	sectors := make([]placement.Log, len(layout.Sectors))
	for index, s := range layout.Sectors {
		sectors[index] = placement.Log{ID: s.ID, Load: 1}
	}
	for _, site := range layout.Coast.Sites {
		sectors[layout.SectorAt(site.Lat, site.Lon)].Load++
	}
	return sectors
}

// duties works out a node's roles.
type duties struct {
	layout    *coast.Layout
	estimates []placement.Log // of that
}

// spareOf says, by sector, whether a node's replica is to record while all is well.
func (d *duties) spareOf(node string, layout *coast.Layout, placements map[string]log.State, wishes placement.Recorders) []bool {
	if layout != d.layout {
		d.layout, d.estimates = layout, Estimates(layout)
	}
	all := make([]placement.Duty, len(d.estimates))
	for index, s := range d.estimates {
		s.Replicas = placements[s.ID].Replicas
		all[index] = placement.Duty{Log: s, Computing: len(placements[s.ID].Members)/2 + 1}
	}
	recorders, spare := placement.Assign(all, wishes), make([]bool, len(all))
	for index, s := range all {
		spare[index] = slices.Contains(recorders[s.ID], node)
	}
	return spare
}
