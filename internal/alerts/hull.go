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

// reachM is how far a hull extends from its centre along a unit vector, taken as an ellipse.
func reachM(t *api.Track, u vector) float64 {
	length := lengthM(t)
	beam := length / beamsInLength
	bow, known := bowOf(t)
	if !known {
		return float64(beam / 2)
	}
	return float64(vector{length * u.dot(bow), beam * u.dot(bow.right())}.length() / 2)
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
