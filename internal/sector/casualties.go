package sector

import (
	"slices"
	"sync"

	"coastpic/internal/sector/border"
)

// A merged manual track whose host has gone is shown by the sector in whose waters the host was last drawn. A neighbour that has
// missed its mail may never have had the host, and then no sector would show it.

// keepCasualties follows followMarks. It lets a host's last place leave the sector's waters only on a neighbour's word that it has the host.
func (s *Sector) keepCasualties(before func() reviewed, input *finalInput) {
	side, followed := s.side, s.final.border
	if len(s.watch.Marks) == 0 {
		return
	}
	s.final.border = sync.OnceValue(func() reviewed {
		next := followed()
		next.holders = next.holders.HeldBack(before().holders, func(id string, lat, lon float64) bool {
			return side.Holds(lat, lon) || slices.ContainsFunc(input.notices, func(n border.Notice) bool {
				return slices.Contains(n.Followed, id) || slices.ContainsFunc(n.Claims, func(c border.Claim) bool { return c.ID == id })
			})
		})
		return next
	})
}
