package coast

import (
	"fmt"
	"math"
	"slices"
)

// A sector's work follows its vessels, and a count of its sites says little of those. A division could mend that, but only after
// the first half minute, which is the dearest. So a coast file may say where the vessels are. See journal/even-sectors.md.

const (
	// vesselsPerSector leaves a node of four cores room to compute two sectors.
	vesselsPerSector = 10_000
	// These bound the search for the borders.
	mostSectorsByTraffic, seamsPerSector = 64, 16
	mostVessels                          = 10_000_000
)

// Traffic is about how many vessels are within some bounds. Those of bounds that overlap add up.
type Traffic struct {
	Bounds  Bounds `json:"bounds" strict:"required"`
	Vessels int    `json:"vessels" strict:"required"`
}

func (c Coast) checkTraffic() error {
	for i, t := range c.Traffic {
		if err := t.Bounds.Check(); err != nil {
			return fmt.Errorf("traffic %d: its bounds: %w", i+1, err)
		}
		if t.Vessels < 1 || t.Vessels > mostVessels {
			return fmt.Errorf(`traffic %d: "vessels" is %d: give from 1 to %d`, i+1, t.Vessels, mostVessels)
		}
		if !t.Bounds.Overlaps(c.Bounds) {
			return fmt.Errorf("traffic %d lies outside the coast's bounds: are its latitudes and longitudes exchanged?", i+1)
		}
	}
	return nil
}

// Weights gives each site, by id, a share of the coast's work: an equal part of each Traffic into which it sees, in vessels.
// Without any Traffic, each weighs 1.
func (c Coast) Weights() map[string]float64 {
	weights := map[string]float64{}
	if len(c.Traffic) == 0 {
		for _, s := range c.Sites {
			weights[s.ID] = 1
		}
	}
	for _, t := range c.Traffic {
		seeing := slices.DeleteFunc(c.masts(), func(s Site) bool { return !t.Bounds.Widened(s.RangeM).Contains(s.Lat, s.Lon) })
		for _, s := range seeing {
			weights[s.ID] += float64(t.Vessels) / float64(len(seeing))
		}
	}
	return weights
}

// cutByTraffic cuts a box into strips with about as many vessels each, and leaves each strip to whole.
func (l *Layout) cutByTraffic(b Bounds, sites []Site, whole func(Bounds, []Site) *tile) *tile {
	if len(l.Coast.Traffic) == 0 {
		return whole(b, sites)
	}
	weights, vessels := l.Coast.Weights(), 0.0
	for _, s := range sites {
		vessels += weights[s.ID]
	}
	most := min(int(math.Ceil(math.Round(vessels)/vesselsPerSector)), mostSectorsByTraffic)
	if most < 2 {
		return whole(b, sites)
	}
	seams, cost := l.tallies(b, false, sites, weights, most).evenest(most)
	if byLat, less := l.tallies(b, true, sites, weights, most).evenest(most); less < cost {
		seams = byLat
	}
	return l.cutAt(seams, b, sites, whole)
}

// cutAt takes seams of one direction, in order.
func (l *Layout) cutAt(seams []seam, b Bounds, sites []Site, whole func(Bounds, []Site) *tile) *tile {
	if len(seams) == 0 {
		return whole(b, sites)
	}
	middle := len(seams) / 2
	halves := [][]seam{seams[:middle], seams[middle+1:]}
	return l.cut(b, sites, seams[middle], func(b Bounds, sites []Site) *tile {
		half := halves[0]
		halves = halves[1:]
		return l.cutAt(half, b, sites, whole)
	})
}

// tally is a place for a seam, with the weights of the sites that see below it, and of those that see nothing else.
// A site that sees across a border costs both sectors, which keeps borders out of crowds.
type tally struct {
	seam
	seeBelow, onlyBelow float64
}

// tallies are in order. The first and the last stand for the edges of the box.
type tallies []tally

// tallies offers the widest gap in each run of a few sites.
func (l *Layout) tallies(b Bounds, byLat bool, sites []Site, weights map[string]float64, sectors int) tallies {
	low, _, metres := l.axis(b, byLat)
	places, all := l.places(byLat, sites), tallies{{seam: seam{byLat, low}}}
	run := max(1, len(places)/(sectors*seamsPerSector))
	for first := 1; first < len(places); first += run {
		widest := first
		for i := first; i < min(first+run, len(places)); i++ {
			if places[i]-places[i-1] > places[widest]-places[widest-1] {
				widest = i
			}
		}
		t := tally{seam: seam{byLat, float64((places[widest-1] + places[widest]) / 2)}}
		if places[widest] == places[widest-1] || !l.hasRoom(b, t.seam) || (t.at-all[len(all)-1].at)*metres < narrowestRegionM {
			continue
		}
		for _, s := range sites {
			aboveM := float64((l.along(byLat, s.Lat, s.Lon) - t.at) * metres)
			if aboveM < s.RangeM {
				t.seeBelow += weights[s.ID]
			}
			if aboveM < -s.RangeM {
				t.onlyBelow += weights[s.ID]
			}
		}
		all = append(all, t)
	}
	var edge tally
	for _, s := range sites {
		edge.seeBelow += weights[s.ID]
	}
	return append(all, edge)
}

// evenest returns the seams of up to so many strips whose weights have the least sum of squares, and that sum.
func (ts tallies) evenest(most int) (seams []seam, cost float64) {
	type cutting struct {
		seams []seam
		cost  float64
	}
	upTo := make([]cutting, len(ts)) // the best so far, of all that lies below each
	for i, t := range ts {
		upTo[i].cost = float64(t.seeBelow * t.seeBelow)
	}
	for range most - 1 {
		for end := len(ts) - 1; end > 0; end-- { // downwards, so that each round adds one strip at most
			best, bestCost := 0, upTo[end].cost
			for begin := 1; begin < end; begin++ {
				weight := ts[end].seeBelow - ts[begin].onlyBelow
				if cost := upTo[begin].cost + float64(weight*weight); cost < bestCost {
					best, bestCost = begin, cost
				}
			}
			if best != 0 {
				upTo[end] = cutting{append(slices.Clip(upTo[best].seams), ts[best].seam), bestCost}
			}
		}
	}
	return upTo[len(ts)-1].seams, upTo[len(ts)-1].cost
}
