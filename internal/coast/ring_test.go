package coast

import (
	"math"
	"math/rand/v2"
	"testing"
)

// star is a ring about the antimeridian, whose corners are at random distances from its middle.
func star(random *rand.Rand, corners int) Ring {
	var polygon [][2]float64
	for k := range corners {
		angle, radius := 2*math.Pi*float64(k)/float64(corners), 0.1+random.Float64()
		polygon = append(polygon, [2]float64{math.Remainder(180+radius*math.Cos(angle), 360), 50 + radius*math.Sin(angle)})
	}
	return NewRing(polygon)
}

func TestARingsBoxesChangeNoAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for corners := 3; corners < 300; corners += 1 + corners/8 {
		ring := star(random, corners)
		for range 500 {
			lat, lon := 49+2*random.Float64(), math.Remainder(179+2*random.Float64(), 360)
			if random.IntN(4) == 0 {
				lat = ring.corners[random.IntN(corners)][1]
			}
			p, toLat := ring.point(lat, lon), lat+0.1*random.NormFloat64()
			way, inside, crossed := edge{p, ring.point(toLat, lon+0.05)}, false, false
			for i := range corners {
				e := ring.edge(i)
				if northward := e.to[1] > lat; northward != (e.from[1] > lat) && northward == (e.side(p) > 0) {
					inside = !inside
				}
				crossed = crossed || way.crosses(e)
			}
			if ring.Contains(lat, lon) != inside || ring.Crosses(lat, lon, toLat, lon+0.05) != crossed {
				t.Fatalf("with %d corners, %v is inside: %v, and its way crosses: %v", corners, p, inside, crossed)
			}
		}
	}
}
