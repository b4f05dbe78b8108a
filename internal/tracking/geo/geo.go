// Package geo turns small differences of latitude and longitude into metres on the WGS84 ellipsoid.
//
// There is no projection for a whole region. Things are only ever compared with their neighbours,
// in the east-north plane where they are, which is also the plane of their covariances.
package geo

import (
	"math"

	"coastpic/internal/tracking/portable"
)

const (
	equatorM      = 6378137.0
	eccentricity2 = 6.69437999014e-3
	// RadiansPerDegree converts angles.
	RadiansPerDegree = math.Pi / 180
)

// Scale is the length of a degree at one latitude.
type Scale struct{ EastM, NorthM float64 }

// ScaleAt returns the length of a degree of longitude and of latitude, to about a part in a million.
func ScaleAt(lat float64) Scale {
	place := float64(math.Abs(lat) * rowsPerDegree)
	if !(place < 90*rowsPerDegree) {
		place = 90 * rowsPerDegree
	}
	row, share := &scales[int(place)], place-float64(int(place))
	return Scale{row.eastM + float64(share*row.moreEastM), row.northM + float64(share*row.moreNorthM)}
}

const rowsPerDegree = 16

// scales has the step from each row to the next too, which leaves ScaleAt short enough to be inlined.
var scales = func() (table [90*rowsPerDegree + 1]struct{ eastM, northM, moreEastM, moreNorthM float64 }) {
	for k := range table {
		row, at, next := &table[k], exactScaleAt(float64(k)/rowsPerDegree), exactScaleAt(float64(min(k+1, len(table)-1))/rowsPerDegree)
		row.eastM, row.northM, row.moreEastM, row.moreNorthM = at.EastM, at.NorthM, next.EastM-at.EastM, next.NorthM-at.NorthM
	}
	return table
}()

func exactScaleAt(lat float64) Scale {
	sin, cos := portable.SinCos(lat * RadiansPerDegree)
	w2 := 1 - float64(eccentricity2*sin*sin)
	primeVertical := equatorM * RadiansPerDegree / math.Sqrt(w2)
	const atPoleM = 1 // keeps divisions finite
	return Scale{EastM: max(primeVertical*cos, atPoleM), NorthM: primeVertical * (1 - eccentricity2) / w2}
}

// WrapLon brings a longitude, or a difference of two, into [-180, 180].
func WrapLon(lon float64) float64 {
	if lon > 180 || lon < -180 {
		return math.Remainder(lon, 360)
	}
	return lon
}

// Within reports whether two places lie within a distance of each other, along each axis.
func Within(distanceM, lat, lon, otherLat, otherLon float64) bool {
	scale := ScaleAt(lat)
	return math.Abs(otherLat-lat)*scale.NorthM <= distanceM && math.Abs(WrapLon(otherLon-lon))*scale.EastM <= distanceM
}
