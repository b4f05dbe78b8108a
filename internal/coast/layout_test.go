package coast

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/internal/tracking/geo"
)

func TestRegionsTileAnyCoast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		west, south := rapid.Float64Range(-180, 180).Draw(t, "west"), rapid.Float64Range(-89, 84).Draw(t, "south")
		width, height := rapid.Float64Range(0.1, 200).Draw(t, "width"), rapid.Float64Range(0.1, 5).Draw(t, "height")
		c := Coast{Bounds: Bounds{west, south, geo.WrapLon(west + width), south + height}, SitesPerRegion: 3, SitesPerSector: 12}
		point := func(low, high float64) (lat, lon float64) {
			share := rapid.Float64Range(low, high)
			return south + height*share.Draw(t, "up"), geo.WrapLon(west + width*share.Draw(t, "across"))
		}
		for i := range rapid.IntRange(1, 40).Draw(t, "sites") {
			lat, lon := point(-0.1, 1.1)
			c.Sites = append(c.Sites, Site{ID: fmt.Sprint("s", i), Kind: Radar, Lat: lat, Lon: lon})
		}
		layout := NewLayout(c)
		if slices.Reverse(c.Sites); !reflect.DeepEqual(NewLayout(c), layout) {
			t.Fatal("the layout depends on the order of the sites")
		}
		for range 50 {
			lat, lon := point(1e-6, 1-1e-6)
			sector := layout.SectorAt(lat, lon)
			home := layout.RegionAt(sector, lat, lon)
			if !layout.Regions[home].Bounds.Widened(1).Contains(lat, lon) {
				t.Fatalf("%v, %v is at home in %v", lat, lon, layout.Regions[home].Bounds)
			}
			spot := Bounds{lon, lat, lon, lat}
			for _, region := range layout.Sectors[sector].Regions {
				reach := Reach{layout, sector, region}
				if reach.Overlaps(spot) != (region == home) || region == home && !reach.Overlaps(spot.Widened(50_000)) {
					t.Fatalf("%v, %v is at home in region %d, and the reach of %d says otherwise", lat, lon, home, region)
				}
			}
			for other := range layout.Sectors {
				if region := layout.RegionAt(other, lat, lon); !slices.Contains(layout.Sectors[other].Regions, region) {
					t.Fatalf("sector %d puts %v, %v in region %d, which is not its own", other, lat, lon, region)
				}
			}
		}
	})
}

func TestAWrongCoastFileSaysWhatToFix(t *testing.T) {
	const bounds = "bounds: {west: 0, south: 0, east: 1, north: 1}\n"
	for text, want := range map[string]string{
		"[":                                      "neither JSON nor YAML",
		"sites: []":                              "south must be less than north",
		bounds:                                   "no sites",
		bounds + "sites: [{id: a, kind: sonar}]": "use radar, camera, ais, df or remote",
		bounds + "sites: [{id: a, kind: ais}, {id: a, kind: radar}]": "its own id",
		bounds + "sites: [{id: a, kind: ais, lat: 91}]":              "within ±90",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
