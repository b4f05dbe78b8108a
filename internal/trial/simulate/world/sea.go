package world

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// Sea is an invented geography. A smooth fairway runs from west to east and narrows at the strait,
// which is at the origin. Land is ragged, but only ever draws back from the fairway and the
// harbours, so vessels that keep to those need no other pilotage.
type Sea struct {
	seed     uint64 // of the shapes
	lengthM  float64
	widthM   float64
	strait   scenario.Strait
	harbours []harbour
}

// harbour is a round basin, with a channel due south to the fairway.
type harbour struct {
	centre  plane.Vector
	radiusM float64
}

const (
	shoalM         = 700    // the least water between the fairway and land: room for a wide turn
	raggedM        = 7000   // the most that land draws further back
	flareM         = 14_000 // how far from the strait the fairway has its full width
	hinterlandM    = 14_000 // the land that the bounds take in
	mainlandDepthM = 36_000
	channelHalfM   = 220
)

// newSea draws its shapes from the sea's place and not from the run's seed: a scenario keeps its map.
func newSea(s scenario.Scenario, berths int) *Sea {
	sea := &Sea{
		seed:    chance.Mix(math.Float64bits(s.Sea.Lat), math.Float64bits(s.Sea.Lon)),
		lengthM: s.Sea.LengthM, widthM: s.Sea.WidthM, strait: s.Strait,
	}
	for i := range s.Sea.Harbours {
		x := sea.outsideStrait((float64(i) + 0.3 + 0.4*chance.Fraction(chance.Mix(sea.seed, uint64(i)))) / float64(s.Sea.Harbours))
		radiusM := berthAt(berths/s.Sea.Harbours+1).Length() + channelHalfM
		sea.harbours = append(sea.harbours, harbour{plane.Vector{X: x, Y: sea.northEdge(x) + shoalM + 900 + radiusM}, radiusM})
	}
	return sea
}

// berthAt places berths as a sunflower does its seeds: evenly, and about 100 m apart.
func berthAt(index int) plane.Vector {
	const goldenAngle = 2.399963229728653
	return plane.Heading(goldenAngle * float64(index)).Times(60 * math.Sqrt(float64(index)+0.5))
}

// outsideStrait returns the easting at a fraction of the way along the sea, skipping the strait.
func (s *Sea) outsideStrait(fraction float64) float64 {
	x := (fraction - 0.5) * (s.lengthM - s.strait.LengthM)
	return x + math.Copysign(s.strait.LengthM/2, x)
}

// openness rises smoothly from 0 in the strait to 1 in the open sea.
func (s *Sea) openness(x float64) float64 {
	return ease(min(max(math.Abs(x)-s.strait.LengthM/2, 0)/flareM, 1))
}

func (s *Sea) northEdge(x float64) float64 {
	bays := 1000 + 3500*math.Sin(x/7000+9*noise(s.seed, x/90_000, 0.5))
	sweep := 50_000 * (noise(s.seed+1, x/170_000, 0.5) - noise(s.seed+1, 0, 0.5))
	return s.strait.WidthM/2 + s.openness(x)*(bays+sweep)
}

// fairway returns the point at an easting, a fraction of the way from the north edge to the south.
func (s *Sea) fairway(x, across float64) plane.Vector {
	return plane.Vector{X: x, Y: s.northEdge(x) - across*s.widthAt(x)}
}

func (s *Sea) widthAt(x float64) float64 {
	return s.strait.WidthM + s.openness(x)*(s.widthM-s.strait.WidthM)
}

// inlandM is positive on land and negative on water, by roughly the distance to the shore.
func (s *Sea) inlandM(p plane.Vector) float64 {
	if p.Y > s.northEdge(p.X) {
		return s.mainlandM(p)
	}
	const depthM = 7500
	oval := plane.Vector{X: p.X / (s.strait.LengthM/2 + depthM), Y: (p.Y + s.strait.WidthM/2 + 0.7*depthM) / depthM}
	inland := min(s.fairway(p.X, 1).Y-p.Y-shoalM, (1-oval.Length())*depthM+raggedM/4)
	if inland < -raggedM {
		return inland
	}
	return inland - 0.7*raggedM*raggedness(s.seed, p)
}

func (s *Sea) mainlandM(p plane.Vector) float64 {
	front := p.Y - s.northEdge(p.X) - shoalM
	corner := plane.Vector{X: max(math.Abs(p.X)-s.lengthM/2, 0), Y: max(front-raggedM, 0)}
	back := mainlandDepthM - raggedM - shoalM - corner.Length() - 2*raggedM*raggedness(s.seed+5, p.Times(0.3))
	// Land stays close about the harbours, to shelter them.
	shelter, basin := 1.0, math.Inf(1)
	for _, h := range s.harbours {
		if d := p.Minus(h.centre); math.Abs(d.X) < raggedM+h.radiusM {
			shelter = min(shelter, 0.1+0.9*ease(min(max(d.Length()-h.radiusM, 0)/raggedM, 1)))
			channel := plane.Vector{X: d.X, Y: max(d.Y, 0)}.Length() - channelHalfM + min(d.Y+h.radiusM, 0)/4
			basin = min(basin, min(d.Length()-h.radiusM, channel)-600*raggedness(s.seed+9, p.Times(4)))
		}
	}
	return min(min(front, back)-shelter*raggedM*raggedness(s.seed, p), basin)
}

// Ashore returns a place for a site: on the shore, a fraction of the way along the sea. In the
// strait, those that ask for the island get it.
func (s *Sea) Ashore(fraction float64, island bool) plane.Vector {
	const stepM = 100
	x := (fraction - 0.5) * s.lengthM
	p, step := s.fairway(x, 0), plane.Vector{Y: stepM}
	if island && math.Abs(x) < s.strait.LengthM/2 {
		p, step = s.fairway(x, 1), plane.Vector{Y: -stepM}
	}
	for walkedM := 0; s.inlandM(p) < stepM/2 && walkedM < raggedM+shoalM; walkedM += stepM {
		p = p.Plus(step)
	}
	return p
}

// Seaward returns the direction from a point on the shore to the middle of the fairway.
func (s *Sea) Seaward(p plane.Vector) plane.Vector {
	unit, _ := s.fairway(p.X, 0.5).Minus(p).Polar()
	return unit
}

// extent returns the corners of a box around the water and the shore.
func (s *Sea) extent() (southWest, northEast plane.Vector) {
	const marginM = 5000
	south, north := -s.strait.WidthM/2-hinterlandM, 0.0
	for x := -s.lengthM / 2; x <= s.lengthM/2; x += 1000 {
		south, north = min(south, s.fairway(x, 1).Y), max(north, s.northEdge(x))
	}
	return plane.Vector{X: -s.lengthM/2 - marginM, Y: south - marginM}, plane.Vector{X: s.lengthM/2 + marginM, Y: north + hinterlandM}
}

func boundsOf(chart plane.Chart, southWest, northEast plane.Vector) coast.Bounds {
	short := func(degrees float64) float64 { return math.Round(degrees*1e4) / 1e4 }
	south, west, _ := chart.Place(southWest)
	north, east, _ := chart.Place(northEast)
	return coast.Bounds{West: short(west), South: short(south), East: short(east), North: short(north)}
}
