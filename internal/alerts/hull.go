package alerts

import (
	"cmp"
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// The hull of a vessel that states none is a small boat's, and none is longer than the longest ship.
const usualLengthM, longestM = 12, 460

const beamsInLength = 6

func lengthM(t *api.Track) float64 {
	p := t.Particulars
	if p == nil {
		return usualLengthM
	}
	if p.MayBeLonger() {
		return min(float64(max(p.LengthM, beamsInLength*p.BeamM)), longestM)
	}
	return min(cmp.Or(p.ToBowM+p.ToSternM, float64(p.LengthM), usualLengthM), longestM)
}

// hull is a line about a vessel's centre, thickened to its beam. One whose heading is not known is only as long as it is wide.
type hull struct {
	half    vector // from the centre to one end of the line
	radiusM float64
}

func hullOf(t *api.Track) hull {
	length := lengthM(t)
	beam := length / beamsInLength
	if p := t.Particulars; p != nil {
		beam = min(cmp.Or(p.ToPortM+p.ToStarboardM, float64(p.BeamM), beam), length)
	}
	h := hull{radiusM: float64(beam / 2)}
	if bow, known := bowOf(t); known {
		h.half = bow.times((length - beam) / 2)
	}
	return h
}

// reachM is how far it extends from its centre along a unit vector.
func (h hull) reachM(u vector) float64 { return math.Abs(h.half.dot(u)) + h.radiusM }

// offLineM2 is the square of how far a place, given from the centre, lies from the line.
func (h hull) offLineM2(place vector) float64 {
	along, squared := place.dot(h.half), h.half.dot(h.half)
	if squared < 1e-9 {
		squared = 1e-9
	}
	switch {
	case along >= squared:
		place = place.minus(h.half)
	case along <= -squared:
		place = place.plus(h.half)
	default:
		place = place.minus(h.half.times(along / squared))
	}
	return place.dot(place)
}

// gapBetween is the water between two hulls whose centres are some way apart. It is negative if they overlap.
func gapBetween(a, b hull, way vector) float64 {
	area := math.Abs(a.half.dot(b.half.right()))
	if cross := math.Abs(way.dot(a.half.right())) < area && math.Abs(way.dot(b.half.right())) < area; cross {
		return -a.radiusM - b.radiusM
	}
	linesM2 := min(a.offLineM2(way.plus(b.half)), a.offLineM2(way.minus(b.half)), b.offLineM2(way.plus(a.half)), b.offLineM2(way.minus(a.half)))
	return math.Sqrt(linesM2) - a.radiusM - b.radiusM
}

// offHullM is how far a point lies from the line between a hull's ends, whichever way that may lie.
func offHullM(t *api.Track, p point) float64 {
	way, halfM := positionOf(&t.State).to(p), float64(lengthM(t)/2)
	bow, known := bowOf(t)
	if !known {
		return max(0, way.length()-halfM)
	}
	return way.minus(bow.times(max(-halfM, min(halfM, way.dot(bow))))).length()
}

// bowOf is the unit vector along a hull: its course if it is under way, or else its stated heading.
func bowOf(t *api.Track) (bow vector, known bool) {
	if speed := speedOf(&t.State); speed >= underWayMps {
		return velocityOf(&t.State).times(1 / speed), true
	}
	// A hull's two ends are alike here, which keeps the angle within SinCos's range.
	sin, cos := portable.SinCos(math.Remainder(t.HeadingDeg.Value, 180) * geo.RadiansPerDegree)
	return vector{sin, cos}, t.HeadingDeg.Given
}

// comesAlongside reports whether it is a vessel's work to go close to others: a tug, a pilot boat
// or a harbour's tender.
func comesAlongside(t *api.Track) bool {
	if t.Particulars == nil {
		return false
	}
	switch t.Particulars.ShipType {
	case 31, 32, 50, 52, 53:
		return true
	}
	return false
}

// The AIS navigational statuses that matter here.
const (
	statusAtAnchor        = 1
	statusNotUnderCommand = 2
	statusMoored          = 5
	statusAground         = 6
	statusBeaconActive    = 14
	statusBeaconTest      = 15
)

func hasStatus(t *api.Track, status uint8) bool { return t.Status == api.Some(status) }

func broadcasts(t *api.Track) bool { return t.MMSI != 0 && t.Flags&api.Dark == 0 }

// hasAidsMMSI reports whether a track says that it is a buoy or another aid to navigation.
func hasAidsMMSI(t *api.Track) bool { return t.MMSI/10_000_000 == 99 }
