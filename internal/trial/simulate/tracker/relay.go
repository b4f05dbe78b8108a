package tracker

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// Relay merges another site's tracks into a site's own.
type Relay struct {
	Seed      uint64
	LoopSites int
	// Select makes it send the better of two matched tracks, in place of their intersection.
	Select bool
	// Weight, unless it is 0, is what the other site's track always gets in the intersection. It goes before Select.
	Weight float64
	// BothShare is the share of matched tracks that it fails to merge, and sends under two labels.
	BothShare float64

	ownOf    map[uint64]uint64 // the last scan's matches, by the IDs of the other site's tracks
	theirs   []Track
	grid     plane.Grid
	matching matching
}

// carelessNoise is the share of the usual process noise with which a multiplying relay brings the
// other site's tracks up to date. Nothing else limits how far its loop's covariances shrink.
const carelessNoise = 0.001

// Merge returns the site's own tracks merged with those that the other site had ageMs ago.
// If overcount is not 0, it multiplies them as if independent, with that weight on the other's.
func (r *Relay) Merge(own, theirs []Track, ageMs int64, overcount float64) []Track {
	hops, noiseFactor := r.LoopSites-1, 1.0 // a bare copy stops before it comes home
	if overcount != 0 {
		hops, noiseFactor = r.LoopSites, carelessNoise // it comes home, and is counted again
	}
	for i := range own {
		own[i].hops, own[i].lead = hops, 1
	}
	r.receive(theirs, ageMs, noiseFactor)
	r.match(own)
	clear(r.ownOf)
	for j := range r.theirs {
		other := &r.theirs[j]
		if i := r.matching.trackOf[j]; i != unmatched {
			r.ownOf[other.ID] = own[i].ID
			if chance.Fraction(chance.Mix(r.Seed, own[i].ID)) >= r.BothShare {
				r.combine(&own[i], other, overcount)
				continue
			}
			other.hops = 0
		}
		other.ID = chance.Mix(r.Seed, other.ID)
		own = append(own, *other)
	}
	return own
}

func (r *Relay) receive(theirs []Track, ageMs int64, noiseFactor float64) {
	r.theirs = r.theirs[:0]
	for _, t := range theirs {
		if t.hops > 0 {
			t.hops--
			t.Origin.Relayed = true
			t.Predict(seconds(ageMs), processNoise(t.Velocity).Times(noiseFactor))
			r.theirs = append(r.theirs, t)
		}
	}
}

// match pairs tracks by their distance in position and velocity, and prefers the last scan's pairs.
func (r *Relay) match(own []Track) {
	const (
		cellM, ownReachM           = 400, 200
		newGate, keptGate, loyalty = 12, 24, 6
	)
	if r.ownOf == nil {
		r.ownOf = map[uint64]uint64{}
	}
	r.grid.Reset(cellM)
	for i := range own {
		r.grid.Add(own[i].Position)
	}
	r.matching.reset(len(own), len(r.theirs))
	for j := range r.theirs {
		other := &r.theirs[j]
		previous := r.ownOf[other.ID]
		reach := plane.Vector{X: ownReachM + 3*math.Sqrt(other.Cov.PP.XX), Y: ownReachM + 3*math.Sqrt(other.Cov.PP.YY)}
		for i := range r.grid.Within(other.Position, reach) {
			mine := &own[i]
			apart := mine.Minus(other.Motion)
			if differentMMSIs(mine, other) || mine.Cov.PP.Plus(other.Cov.PP).Inverse().Form(apart.Position) > keptGate {
				continue
			}
			switch distance := mine.Cov.Plus(other.Cov).Inverse().Form(apart); {
			case mine.ID == previous && distance < keptGate:
				r.matching.offer(i, j, distance-loyalty)
			case distance < newGate:
				r.matching.offer(i, j, distance)
			}
		}
	}
	r.matching.choose()
}

func differentMMSIs(a, b *Track) bool { return a.MMSI != 0 && b.MMSI != 0 && a.MMSI != b.MMSI }

func (r *Relay) combine(mine, other *Track, overcount float64) {
	// Each weight is in proportion to the area of the other's ellipse.
	myArea, otherArea := math.Sqrt(mine.Cov.PP.Det()), math.Sqrt(other.Cov.PP.Det())
	weight := myArea / (myArea + otherArea)
	switch {
	case overcount != 0:
		mine.Estimate = plane.Combine(&mine.Estimate, 1, &other.Estimate, overcount)
	case r.Weight != 0:
		mine.Estimate = plane.Combine(&mine.Estimate, 1-r.Weight, &other.Estimate, r.Weight)
		weight = r.Weight * myArea / (r.Weight*myArea + (1-r.Weight)*otherArea) // the other's share of the information
	case !r.Select:
		mine.Estimate = plane.Combine(&mine.Estimate, 1-weight, &other.Estimate, weight)
	case weight > 0.5:
		mine.Estimate, weight = other.Estimate, 1
	default:
		return
	}
	inherit(mine, other, weight)
	mine.SeenMs = max(mine.SeenMs, other.SeenMs)
	if mine.MMSI == 0 {
		mine.Identity = other.Identity
	}
}

// inherit gives a merged track the origin of most of its information. Taking that of the heavier
// input would let an origin circle a loop for ever, while the track drifted onto another vessel.
func inherit(mine, other *Track, weight float64) {
	mine.Origin.Relayed = true
	ours, theirs := (1-weight)*mine.lead, weight*other.lead
	if mine.Origin.Vessel == other.Origin.Vessel && mine.Origin.Spoofed == other.Origin.Spoofed {
		mine.lead = ours + theirs
		for axis, offsetM := range other.Origin.OffsetM {
			mine.Origin.OffsetM[axis] += weight * (offsetM - mine.Origin.OffsetM[axis])
		}
		return
	}
	if mine.lead = math.Abs(ours - theirs); theirs > ours {
		mine.Origin = other.Origin
	}
}
