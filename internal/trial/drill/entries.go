package drill

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// entry is the second in which a vessel's centre came inside a zone.
type entry struct {
	zone   string
	vessel int32
	timeMs int64
}

func (j *Judge) findEntries(second truth.Second) {
	for _, zone := range j.zones {
		for _, v := range second.Vessels {
			if !inside(zone, v) || j.unreported(second.TimeMs)(v) {
				continue
			}
			i, existed := slices.BinarySearchFunc(j.last.Vessels, v.ID, func(v truth.Vessel, id int32) int { return cmp.Compare(v.ID, id) })
			if existed && !inside(zone, j.last.Vessels[i]) {
				j.entries = append(j.entries, entry{zone.ID, v.ID, second.TimeMs})
			}
		}
	}
}

// inside is for the simulator's zones, which are convex and run anticlockwise.
func inside(zone api.Zone, v truth.Vessel) bool {
	from := zone.Polygon[len(zone.Polygon)-1]
	for _, to := range zone.Polygon {
		a, b := wayBetween(v, truth.Vessel{Lon: from[0], Lat: from[1]}), wayBetween(v, truth.Vessel{Lon: to[0], Lat: to[1]})
		if a.X*b.Y < a.Y*b.X {
			return false
		}
		from = to
	}
	return true
}
