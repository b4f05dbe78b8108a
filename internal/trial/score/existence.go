package score

import (
	"math"
	"sort"
)

// ExistenceEdges part the bands of stated existence. Nearly every track is in the last few.
var ExistenceEdges = [...]float64{0.3, 0.5, 0.7, 0.8, 0.9, 0.95, 0.99}

// leastInBand is how many track-seconds a band needs to be judged: fewer may be those of one piece of clutter.
const leastInBand = 100

// Calibration holds the existence that tracks state against how often they are of a real vessel.
type Calibration [len(ExistenceEdges) + 1]Band

// Band sums the track-seconds whose existence lies between two edges.
type Band struct {
	Tracks int     `json:"tracks"`
	Stated float64 `json:"stated"` // the sum of their existences
	Real   int     `json:"real"`
}

func (c *Calibration) add(existence float64, isReal bool) {
	band := sort.Search(len(ExistenceEdges), func(i int) bool { return existence < ExistenceEdges[i] })
	c[band].merge(Band{1, existence, oneIf(isReal)})
}

func (b *Band) merge(other Band) {
	b.Tracks += other.Tracks
	b.Stated += other.Stated
	b.Real += other.Real
}

// WorstGap is the greatest difference, in any band, between the mean existence and the share that was real.
// A mean over bands would show only the last, which holds nearly everything.
func (c *Calibration) WorstGap() float64 { return c.worst(math.Abs) }

// WorstOverstatement is WorstGap of only the bands that claim too much.
func (c *Calibration) WorstOverstatement() float64 {
	return c.worst(func(excess float64) float64 { return excess })
}

func (c *Calibration) worst(size func(excess float64) float64) (gap float64) {
	for _, band := range c {
		if band.Tracks >= leastInBand {
			gap = max(gap, size(band.Stated-float64(band.Real))/float64(band.Tracks))
		}
	}
	return gap
}
