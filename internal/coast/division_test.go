package coast

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDivisionsAtAnySeamsLeaveBoxesThatTheirRegionsFill(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := Coast{Bounds: Bounds{West: 177, South: 50, East: -177, North: 50 + 6*random.Float64()}, SitesPerRegion: 3}
		for i := range 60 {
			lon := 177 + 6*random.Float64()
			if lon > 180 {
				lon -= 360
			}
			c.Sites = append(c.Sites, Site{ID: string(rune('A' + i)), Lat: 50 + (c.Bounds.North-50)*random.Float64(), Lon: lon})
		}
		l := NewLayout(c)
		for len(l.Sectors) < len(l.Regions) {
			id := l.Sectors[random.IntN(len(l.Sectors))].ID
			heirs := l.Heirs(id)
			if len(heirs) == 0 {
				continue
			}
			d := Division{From: id, To: heirs[random.IntN(len(heirs))]}
			next := l.Divided(d)
			if heirs[0] != l.Heir(id) || next == l || next.Divided(d) != next {
				t.Fatalf("seed %d: %+v is not made exactly once", seed, d)
			}
			l = next
			checkSectorsTile(t, l)
		}
	}
}

func checkSectorsTile(t *testing.T, l *Layout) {
	t.Helper()
	for _, site := range l.Coast.Sites {
		region := l.Locate(site.Lat, site.Lon)
		for index, s := range l.Sectors {
			waters, own := l.Waters(index, 0), l.Regions[region].Sector == index
			if waters.Contains(site.Lat, site.Lon) != own || slices.Contains(s.Regions, region) != own {
				t.Fatalf("%+v is in region %d, and after %v, %s has %v in %+v", site, region, l.Divisions, s.ID, s.Regions, s.Bounds())
			}
			if own && l.RegionAt(index, site.Lat, site.Lon) != region {
				t.Fatalf("after %v, %s puts %+v in another region than %d", l.Divisions, s.ID, site, region)
			}
		}
	}
}
