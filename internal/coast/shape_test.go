package coast

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func scattered(sites int, chance *rand.Rand) Coast {
	c := Coast{Bounds: Bounds{West: 175, South: 50, East: -175, North: 53}, SitesPerSector: 40, SitesPerRegion: 8}
	for i := range sites {
		lon := 175 + 10*chance.Float64()
		if lon > 180 {
			lon -= 360
		}
		c.Sites = append(c.Sites, Site{ID: fmt.Sprint(i), Kind: AIS, Lat: 50 + 3*chance.Float64(), Lon: lon})
	}
	return c
}

func laidOut(t *testing.T, first *Layout, c Coast) *Layout {
	t.Helper()
	shape, err := ParseShape(first.Shape().Text())
	if err != nil {
		t.Fatal(err)
	}
	layout, err := shape.LayOut(c)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestNoEditOfTheSitesOrTheBordersChangesAShape(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		first, edited := NewLayout(scattered(1+chance.IntN(150), chance)), scattered(1+chance.IntN(150), chance)
		edited.SitesPerSector, edited.SitesPerRegion, edited.Borders = 5, 100, []Border{{Lat: 51, Lon: 177, Runs: EastWest}}
		if after := laidOut(t, first, edited); after.Fingerprint() != first.Fingerprint() || !bytes.Equal(after.Shape().Text(), first.Shape().Text()) {
			t.Fatalf("the regions were %v, and are %v", first.Regions, after.Regions)
		}
	}
}

func TestWiderBoundsAndSmallerRegionsKeepEveryBorderAndEveryHeir(t *testing.T) {
	chance := rand.New(rand.NewPCG(3, 4))
	edited := scattered(100, chance)
	first := NewLayout(edited)
	edited.Bounds.West, edited.Bounds.North, edited.SitesPerRegion = 170, 54, 2
	after := laidOut(t, first, edited)
	if len(after.Regions) <= len(first.Regions) {
		t.Errorf("there are still %d regions", len(after.Regions))
	}
	var names []string
	for index := range after.Regions { // each ends as a sector
		for id := after.Sectors[index].ID; after.Heir(id) != ""; {
			if first.Heir(id) != "" {
				first = first.Divided(Division{From: id, To: after.Heir(id)})
				for _, site := range edited.Sites {
					divided := after.Divided(Division{From: id, To: after.Heir(id)})
					was, is := first.Sectors[first.SectorAt(site.Lat, site.Lon)].ID, divided.Sectors[divided.SectorAt(site.Lat, site.Lon)].ID
					if (was == after.Heir(id)) != (is == after.Heir(id)) {
						t.Fatalf("site %s went to %s, and now goes to %s", site.ID, was, is)
					}
				}
			}
			after = after.Divided(Division{From: id, To: after.Heir(id)})
		}
		names = append(names, after.Sectors[index].ID)
	}
	if slices.Sort(names); len(slices.Compact(names)) != len(after.Regions) {
		t.Errorf("%d regions have become the sectors %v", len(after.Regions), names)
	}
}

func TestBoundsThatLeaveOutARegionAreRefused(t *testing.T) {
	c := scattered(100, rand.New(rand.NewPCG(5, 6)))
	shape := NewLayout(c).Shape()
	c.Bounds.East = 176
	if _, err := shape.LayOut(c); err == nil {
		t.Error("they are taken")
	}
}
