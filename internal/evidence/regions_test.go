package evidence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

func TestEveryRegionThatListsAReportOfTheAreaIsReadAndFewOthers(t *testing.T) {
	for _, west := range []float64{0, 176} { // the second coast crosses the antimeridian
		random := rand.New(rand.NewPCG(1, 2))
		anywhere := func() (lat, lon float64) { return 50 + 6*random.Float64(), geo.WrapLon(west + 8*random.Float64()) }
		c := coast.Coast{Bounds: coast.Bounds{West: west, South: 50, East: geo.WrapLon(west + 8), North: 56}, SitesPerSector: 100}
		for i := range 300 {
			site := coast.Site{ID: fmt.Sprint(i), Kind: "radar", RangeM: 30_000}
			site.Lat, site.Lon = anywhere()
			c.Sites = append(c.Sites, site)
		}
		layout := coast.NewLayout(c)
		var all []region
		for _, r := range layout.Regions {
			all = append(all, region{r.ID, layout.Sectors[r.Sector].ID, r.Bounds})
		}
		for range 200 {
			lat, lon := anywhere()
			e, read := &export{Request: Request{Box: coast.Bounds{West: lon, South: lat, East: lon, North: lat}}}, 0
			for i, r := range all {
				if e.listsReports(r, all) {
					read++
				} else if layout.RegionAt(layout.Regions[i].Sector, lat, lon) == i {
					t.Fatalf("%s lists reports at %g, %g, and is not read", r.ID, lat, lon)
				}
			}
			if read > 4*len(layout.Sectors) {
				t.Fatalf("%d of %d regions are read", read, len(all))
			}
		}
	}
}

// r01 and r02 meet at 1° east, and the area ends 200 m short of that.
func TestAnExportReadsTheSameRegionsAfterALaterDivision(t *testing.T) {
	divided := func(context.Context, string) (*http.Response, error) {
		answer := httptest.NewRecorder()
		answer.Body.WriteString(`{"divisions": [{"from": "s1", "to": "s2", "at_ms": 15000}], "regions": [
			{"id": "r01", "sector": "s1", "bounds": {"west": 0, "south": 50, "east": 1, "north": 51}},
			{"id": "r02", "sector": "s2", "bounds": {"west": 1, "south": 50, "east": 2, "north": 51}}]}`)
		return answer.Result(), nil
	}
	for asOfMs, want := range map[int64]int{9000: 1, 15_000: 2} {
		e := &export{Request: Request{Box: coast.Bounds{West: 0.5, South: 50, East: 0.997, North: 51}, AsOfMs: asOfMs}, source: divided}
		if ids, err := e.regions(t.Context(), e.showsTracks); err != nil || len(ids) != want {
			t.Errorf("as of %d it reads %v, %v", asOfMs, ids, err)
		}
	}
}
