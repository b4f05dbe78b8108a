package plane

import (
	"cmp"
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// The hull of a vessel that states none is a small boat's, and none is longer than the longest ship.
const (
	usualLengthM = 12
	LongestM     = 460
)

const beamsInLength = 6

// LengthM returns a vessel's length, by its particulars, or else a usual one.
func LengthM(t *api.Track) float64 {
	p := t.Particulars
	if p == nil {
		return usualLengthM
	}
	if p.MayBeLonger() {
		return min(float64(max(p.LengthM, beamsInLength*p.BeamM)), LongestM)
	}
	return min(cmp.Or(p.ToBowM+p.ToSternM, float64(p.LengthM), usualLengthM), LongestM)
}

// Hull is a line about a vessel's centre, thickened to its beam. One whose heading is not known is only as long as it is wide.
type Hull struct {
	half    Vector // from the centre to one end of the line
	radiusM float64
}

// HullOf returns a track's hull, which lies along its bow if that is known.
func HullOf(t *api.Track) Hull {
	length := LengthM(t)
	beam := length / beamsInLength
	if p := t.Particulars; p != nil {
		beam = min(cmp.Or(p.ToPortM+p.ToStarboardM, float64(p.BeamM), beam), length)
	}
	h := Hull{radiusM: float64(beam / 2)}
	if bow, known := bowOf(t); known {
		h.half = bow.Times((length - beam) / 2)
	}
	return h
}

// ReachM is how far it extends from its centre along a unit vector.
func (h Hull) ReachM(u Vector) float64 { return math.Abs(h.half.Dot(u)) + h.radiusM }

// offLineM2 is the square of how far a place, given from the centre, lies from the line.
func (h Hull) offLineM2(place Vector) float64 {
	along, squared := place.Dot(h.half), h.half.Dot(h.half)
	if squared < 1e-9 {
		squared = 1e-9
	}
	switch {
	case along >= squared:
		place = place.Minus(h.half)
	case along <= -squared:
		place = place.Plus(h.half)
	default:
		place = place.Minus(h.half.Times(along / squared))
	}
	return place.Dot(place)
}

// GapBetween is the water between two hulls whose centres are some way apart. It is negative if they overlap.
func GapBetween(a, b Hull, way Vector) float64 {
	area := math.Abs(a.half.Dot(b.half.Right()))
	if cross := math.Abs(way.Dot(a.half.Right())) < area && math.Abs(way.Dot(b.half.Right())) < area; cross {
		return -a.radiusM - b.radiusM
	}
	linesM2 := min(a.offLineM2(way.Plus(b.half)), a.offLineM2(way.Minus(b.half)), b.offLineM2(way.Plus(a.half)), b.offLineM2(way.Minus(a.half)))
	return math.Sqrt(linesM2) - a.radiusM - b.radiusM
}

// OffHullM is how far a point lies from the line between a hull's ends, whichever way that may lie.
func OffHullM(t *api.Track, p Point) float64 {
	way, halfM := PositionOf(&t.State).To(p), float64(LengthM(t)/2)
	bow, known := bowOf(t)
	if !known {
		return max(0, way.Length()-halfM)
	}
	return way.Minus(bow.Times(max(-halfM, min(halfM, way.Dot(bow))))).Length()
}

// bowOf is the unit vector along a hull: its course if it is under way, or else its stated heading.
func bowOf(t *api.Track) (bow Vector, known bool) {
	if speed := SpeedOf(&t.State); speed >= UnderWayMps {
		return VelocityOf(&t.State).Times(1 / speed), true
	}
	// A hull's two ends are alike here, which keeps the angle within SinCos's range.
	sin, cos := portable.SinCos(math.Remainder(t.HeadingDeg.Value, 180) * geo.RadiansPerDegree)
	return Vector{sin, cos}, t.HeadingDeg.Given
}

// ComesAlongside reports whether it is a vessel's work to go close to others: a tug, a pilot boat
// or a harbour's tender.
func ComesAlongside(t *api.Track) bool {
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
	StatusAtAnchor        = 1
	StatusNotUnderCommand = 2
	StatusMoored          = 5
	StatusAground         = 6
	StatusBeaconActive    = 14
	StatusBeaconTest      = 15
)

// HasStatus reports whether a track states some navigational status.
func HasStatus(t *api.Track, status uint8) bool { return t.Status == api.Some(status) }

// Broadcasts reports whether a track has an MMSI, and is not dark.
func Broadcasts(t *api.Track) bool { return t.MMSI != 0 && t.Flags&api.Dark == 0 }

// HasAidsMMSI reports whether a track says that it is a buoy or another aid to navigation.
func HasAidsMMSI(t *api.Track) bool { return t.MMSI/10_000_000 == 99 }
