package coast

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// longCoast has a site every 7 km, and a gap of 70 km after each 200.
func longCoast(sites int) Coast {
	c := Coast{Bounds: Bounds{West: 170, South: 50, East: -100, North: 50.1}}
	for i := range sites {
		lon := 170.05 + 0.1*float64(i+i/200*9)
		if lon > 180 {
			lon -= 360
		}
		c.Sites = append(c.Sites, Site{ID: fmt.Sprint(i), Kind: Radar, Lat: 50.05, Lon: lon})
	}
	return c
}

func sitesBySector(l *Layout) (counts []int) {
	for index := range l.Sectors {
		counts = append(counts, len(l.SitesOf(index)))
	}
	return counts
}

func TestALargeCoastIsCutInItsGapsAndItsFileCanSayTheSame(t *testing.T) {
	if got := sitesBySector(NewLayout(longCoast(240))); len(got) != 1 {
		t.Errorf("240 sites are in sectors of %v", got)
	}
	c := longCoast(600)
	proposed := NewLayout(c)
	if got := sitesBySector(proposed); !slices.Equal(got, []int{200, 200, 200}) {
		t.Errorf("600 sites are in sectors of %v", got)
	}
	c.Borders, c.SitesPerSector = proposed.Borders(), 1000
	if got := sitesBySector(NewLayout(c)); c.check() != nil || !slices.Equal(got, sitesBySector(proposed)) {
		t.Errorf("the borders %v give sectors of %v, with the error %v", c.Borders, got, c.check())
	}
}

func TestAWrongBorderSaysWhatToFix(t *testing.T) {
	for border, want := range map[Border]string{
		{50.05, 171, "up"}:        "use north-south or east-west",
		{40, 171, NorthSouth}:     "within the coast's bounds",
		{50.05, -101, NorthSouth}: "leave no site",
	} {
		c := longCoast(30)
		if c.Borders = []Border{border}; c.check() == nil || !strings.Contains(c.check().Error(), want) {
			t.Errorf("%v: got %v, want %q", border, c.check(), want)
		}
	}
}

func TestDivisionsGiveTheSameSectorsInEitherOrder(t *testing.T) {
	first := NewLayout(longCoast(400))
	west, east := Division{"s1", first.Heir("s1"), 30_000}, Division{"s2", first.Heir("s2"), 60_000}
	one, other := first.Divided(west).Divided(east), first.Divided(east).Divided(west).Divided(west)
	if len(one.Sectors) != 4 || len(other.Sectors) != 4 || len(one.At(59_999).Sectors) != 3 || one.Fingerprint() != first.Fingerprint() {
		t.Fatalf("the sectors are %v and %v", one.Sectors, other.Sectors)
	}
	for i, region := range one.Regions {
		if one.Sectors[region.Sector].ID != other.Sectors[other.Regions[i].Sector].ID || region.Bounds != first.Regions[i].Bounds {
			t.Errorf("%v is %v in the other order, and was %v", region, other.Regions[i], first.Regions[i])
		}
	}
}

func TestARegionMayShowAVesselFarBeyondItsEdge(t *testing.T) {
	const degreesPerKm = 1 / 71.7
	region, view := Bounds{West: -1, South: 49.9, North: 50.1}, Bounds{West: 3 * degreesPerKm, South: 49.9, East: 1, North: 50.1}
	if !region.MayShow(view) {
		t.Error("a view leaves out a region whose ferry has coasted 3 km into the next sector")
	}
}
