package reference

import "math"

// NEESToHull returns the least normalised squared error of position to any point of a hull, taken as a rectangle about the origin.
func (g *Gaussian) NEESToHull(lengthM, beamM, headingDeg float64) float64 {
	sin, cos := math.Sincos(headingDeg * Degree)
	east, north := g.Mean[0], g.Mean[1]
	if math.Abs(east*sin+north*cos) <= lengthM/2 && math.Abs(east*cos-north*sin) <= beamM/2 {
		return 0
	}
	// The Cholesky factor makes the ellipse a circle, and the answer a squared distance to the nearest side.
	eastSigma := math.Sqrt(g.Cov[0][0])
	shear := g.Cov[0][1] / eastSigma
	northSigma := math.Sqrt(g.Cov[1][1] - shear*shear)
	var corners [4][2]float64
	for i, side := range [4][2]float64{{1, 1}, {1, -1}, {-1, -1}, {-1, 1}} {
		forward, starboard := side[0]*lengthM/2, side[1]*beamM/2
		x := (forward*sin + starboard*cos - east) / eastSigma
		corners[i] = [2]float64{x, (forward*cos - starboard*sin - north - shear*x) / northSigma}
	}
	least := math.Inf(1)
	for i, corner := range corners {
		least = min(least, squaredDistanceToSegment(corner, corners[(i+1)%len(corners)]))
	}
	return least
}

// squaredDistanceToSegment measures from the origin.
func squaredDistanceToSegment(from, to [2]float64) float64 {
	x, y, dx, dy := from[0], from[1], to[0]-from[0], to[1]-from[1]
	if squared := dx*dx + dy*dy; squared > 0 {
		along := max(0, min(1, -(x*dx+y*dy)/squared))
		x, y = x+along*dx, y+along*dy
	}
	return x*x + y*y
}
