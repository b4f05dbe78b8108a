package sector

import (
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
)

// Vessels counts those that the cut's step follows, the neighbours' too. There are none if it has panicked.
func (c *Cut) Vessels() (count int) {
	_ = try(func() { count = len(c.tracks()) })
	return count
}

// Halves returns the shares of the cut's local tracks that each half of its sector would fuse after a division. Both have those near
// their border. They are zero if the sector cannot divide, or has no tracks.
func (c *Cut) Halves(layout *coast.Layout, id string) (shares [2]float64) {
	d := coast.Division{From: id, To: layout.Heir(id)}
	if d.To == "" || c.Vessels() == 0 {
		return shares
	}
	layout = layout.Divided(d)
	for half, id := range []string{d.From, d.To} {
		index, _ := layout.SectorIndex(id)
		side, tracks, reached, all := border.SideOf(layout, index), c.tracks(), 0, 0
		for i := range tracks {
			if all += len(tracks[i].Sources); side.Reaches(&tracks[i].State) {
				reached += len(tracks[i].Sources)
			}
		}
		shares[half] = float64(reached) / float64(max(1, all))
	}
	return shares
}
