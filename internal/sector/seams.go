package sector

import (
	"cmp"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
)

// Both halves of a division fuse what lies near their border, and mail each other all of it. So a border through a crowd adds work.
const (
	crowdVessels, crowdShare = 500, 0.05
	// A seam must spare the busier half this share of the work to be chosen before one that lies in a wider gap between sites.
	betterSeamBy = 0.1
)

// Seam is one way to divide a sector, and what would come of it.
type Seam struct {
	Heir string `json:"heir"`
	// Shares are the parts of the sector's local tracks that the old half and the new would fuse. They are 0 if there are none.
	Shares [2]float64 `json:"shares"`
	// Shared is how many vessels both would fuse.
	Shared int `json:"shared"`

	tracks int // of which those are shares
}

// Foresee weighs the seams as they will be, if a sector that is filling goes on as it has since an earlier cut. Both are of one layout.
func Foresee(earlier, now []Seam, sinceMs int64) []Seam {
	const leastGrowth = 1.05
	seams, times := slices.Clone(now), float64(DivisionEveryMs)/float64(sinceMs)
	ahead := func(had, has float64) float64 { return has + float64(times*(has-had)) }
	for i, before := range earlier {
		had, has := float64(before.tracks), float64(now[i].tracks)
		if had == 0 || has < leastGrowth*had {
			return now
		}
		for half, share := range now[i].Shares {
			seams[i].Shares[half] = max(0, ahead(float64(before.Shares[half]*had), float64(share*has))) / ahead(had, has)
		}
	}
	return seams
}

// CutsACrowd reports whether both halves would have much to do for the same vessels.
func (s Seam) CutsACrowd() bool {
	return s.Shared > crowdVessels && s.Shares[0]+s.Shares[1] > 1+crowdShare
}

// Busier is the share of the half that would have more.
func (s Seam) Busier() float64 { return max(s.Shares[0], s.Shares[1]) }

// BestSeam returns the one that shares the work most evenly, of those that cut no crowd.
func BestSeam(seams []Seam) (best Seam, found bool) {
	seams = slices.DeleteFunc(slices.Clone(seams), Seam.CutsACrowd)
	if len(seams) == 0 {
		return best, false
	}
	best = slices.MinFunc(seams, func(a, b Seam) int {
		return cmp.Or(cmp.Compare(a.Busier(), b.Busier()), cmp.Compare(a.Shared, b.Shared))
	})
	if seams[0].Busier() <= best.Busier()+betterSeamBy && seams[0].Shared <= best.Shared+crowdVessels/5 {
		return seams[0], true
	}
	return best, true
}

// Vessels counts those that the cut's step follows, the neighbours' too. There are none if it has panicked.
func (c *Cut) Vessels() (count int) {
	_ = try(func() { count = len(c.tracks()) })
	return count
}

// Seams weighs each way to divide one of a layout's sectors, by the cut's tracks.
func (c *Cut) Seams(layout *coast.Layout, id string) (seams []Seam) {
	for _, heir := range layout.Heirs(id) {
		seam := Seam{Heir: heir}
		if c.Vessels() > 0 {
			divided := layout.Divided(coast.Division{From: id, To: heir})
			old, _ := divided.SectorIndex(id)
			seam.weigh(c, border.SideOf(divided, old), border.SideOf(divided, len(divided.Sectors)-1))
		}
		seams = append(seams, seam)
	}
	return seams
}

func (s *Seam) weigh(c *Cut, halves ...*border.Side) {
	tracks, all := c.tracks(), 0
	for i := range tracks {
		reachedBy := 0
		for half, side := range halves {
			if side.Reaches(&tracks[i].State) {
				s.Shares[half] += float64(len(tracks[i].Sources))
				reachedBy++
			}
		}
		if reachedBy > 0 { // a cut from before the last division has the other half's too
			all += len(tracks[i].Sources)
			s.Shared += reachedBy - 1
		}
	}
	s.tracks = all
	for half := range s.Shares {
		s.Shares[half] /= float64(max(1, all))
	}
}
