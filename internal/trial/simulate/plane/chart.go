package plane

import "math"

const (
	equatorM = 6378137.0
	e2       = 6.69437999014e-3 // the square of the WGS84 ellipsoid's eccentricity
)

// Chart lays the plane on the Earth by Mercator's projection, true to scale at its origin.
// North is the same way everywhere and shapes are kept, so a velocity or a covariance passes
// between the plane and the east-north plane of any place by a change of scale alone.
type Chart struct {
	lon       float64
	isometric float64 // the origin's isometric latitude
	parallelM float64 // the radius of the origin's parallel
}

// NewChart returns the chart with its origin at a place.
func NewChart(lat, lon float64) Chart {
	return Chart{lon: lon, isometric: isometric(lat * Radian), parallelM: parallelM(lat * Radian)}
}

// Point returns where a place is on the plane.
func (c Chart) Point(lat, lon float64) Vector {
	return Vector{math.Remainder(lon-c.lon, 360) * Radian, isometric(lat*Radian) - c.isometric}.Times(c.parallelM)
}

// Place returns where a point is on the Earth, and how many true metres one of the plane's is there.
func (c Chart) Place(p Vector) (lat, lon, scale float64) {
	// From the conformal latitude χ by Snyder's series (Map Projections, 1987, equation 3-5).
	const (
		a2 = e2/2 + 5*e2*e2/24 + e2*e2*e2/12
		a4 = 7*e2*e2/48 + 29*e2*e2*e2/240
		a6 = 7 * e2 * e2 * e2 / 120
	)
	tan := math.Sinh(c.isometric + p.Y/c.parallelM)
	sin2, cos2 := 2*tan/(1+tan*tan), (1-tan*tan)/(1+tan*tan)
	radians := math.Atan(tan) + sin2*(a2+2*a4*cos2+a6*(4*cos2*cos2-1))
	lon = c.lon + p.X/c.parallelM/Radian
	if math.Abs(lon) > 180 {
		lon = math.Remainder(lon, 360)
	}
	return radians / Radian, lon, parallelM(radians) / c.parallelM
}

func isometric(radians float64) float64 {
	e, sin := math.Sqrt(e2), math.Sin(radians)
	return math.Atanh(sin) - e*math.Atanh(e*sin)
}

func parallelM(radians float64) float64 {
	cos := math.Cos(radians)
	return equatorM * cos / math.Sqrt(1-e2*(1-cos*cos))
}
