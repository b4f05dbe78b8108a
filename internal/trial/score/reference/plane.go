package reference

import (
	"math"

	"coastpic/api"
)

const (
	equatorM      = 6378137.0
	flattening    = 1 / 298.257223563
	eccentricity2 = flattening * (2 - flattening)
	// Degree is one degree, in radians.
	Degree = math.Pi / 180
)

// Plane is the east-north plane that has one vessel as its origin.
type Plane struct {
	origin                api.State
	eastM, northM, sinLat float64 // the lengths of a degree, and the sine of the latitude
}

// PlaneAt returns the plane of a vessel in the given state.
func PlaneAt(origin api.State) Plane {
	sin, cos := math.Sincos(origin.Lat * Degree)
	squash := 1 - eccentricity2*sin*sin
	across := equatorM / math.Sqrt(squash)
	return Plane{origin: origin, eastM: across * cos * Degree, northM: across * (1 - eccentricity2) / squash * Degree, sinLat: sin}
}

// OffsetM returns where a point lies in the plane. The terms of second order, for the narrowing
// and the bending of the parallels, keep it within a few metres at a radar's range.
func (p *Plane) OffsetM(lat, lon float64) (east, north float64) {
	degreesEast := lon - p.origin.Lon
	if math.Abs(degreesEast) > 180 {
		degreesEast = math.Remainder(degreesEast, 360)
	}
	east, north = degreesEast*p.eastM, (lat-p.origin.Lat)*p.northM
	convergence := degreesEast * Degree * p.sinLat
	return east - north*convergence, north + east*convergence/2
}

// Place returns a state with its position measured from the vessel. Its speed is still over ground.
func (p *Plane) Place(state *api.State) Gaussian {
	east, north := p.OffsetM(state.Lat, state.Lon)
	return Gaussian{Mean: Vector{east, north, state.Ve, state.Vn}, Cov: FromTriangle(&state.Cov)}
}

// Error turns a placed estimate into its error, by taking away the vessel's speed.
func (p *Plane) Error(placed Gaussian) Gaussian {
	placed.Mean[2] -= p.origin.Ve
	placed.Mean[3] -= p.origin.Vn
	return placed
}

// Geocentric returns the place of a point of the WGS84 ellipsoid, in metres from the Earth's centre.
func Geocentric(lat, lon float64) [3]float64 {
	sinLat, cosLat := math.Sincos(lat * Degree)
	sinLon, cosLon := math.Sincos(lon * Degree)
	across := equatorM / math.Sqrt(1-eccentricity2*sinLat*sinLat)
	return [3]float64{across * cosLat * cosLon, across * cosLat * sinLon, across * (1 - eccentricity2) * sinLat}
}

// Locate returns the latitude and longitude of a point near the vessel.
func (p *Plane) Locate(eastM, northM float64) (lat, lon float64) {
	return p.origin.Lat + northM/p.northM, p.origin.Lon + eastM/p.eastM
}
