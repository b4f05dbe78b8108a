package offline_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
)

func checkNoMailMissed(t *testing.T, layout *coast.Layout, arrivals []*api.Arrival) {
	t.Helper()
	run := offline.New(layout, offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final && (r.Picture.MissedMs != 0 || r.Picture.Unheard != nil) {
			t.Fatalf("the final of second %d says that it lacks mail", (r.Picture.TimeMs-startMs)/1000)
		}
		return nil
	}})
	for _, arrival := range arrivals {
		must(run.Feed(arrival))
	}
	must(0, run.Finish())
}

func TestAHalfThatDividesAgainMissesNoMail(t *testing.T) {
	whole := fourSectors.Coast
	whole.SitesPerSector, whole.SitesPerRegion = 4, 1
	var arrivals []*api.Arrival
	for second := 0; second < 130; second += 2 {
		arrivals = append(arrivals, broadcast("c", second, 6, 0))
		if id := map[int]string{2: "s1", 70: "s2"}[second]; id != "" {
			arrivals = append(arrivals, &api.Arrival{ReceivedMs: startMs + 1000*int64(second), Act: &api.Act{ID: id, Kind: api.Divide, Sector: id}})
		}
	}
	checkNoMailMissed(t, coast.NewLayout(whole), arrivals)
}

// The east goes on telling of ships that it has lost, one after another, while the clock jumps.
func TestALongSilenceInARecordingMissesNoMail(t *testing.T) {
	var arrivals []*api.Arrival
	for second := range 140 {
		for ship := max(0, second-20); ship <= second; ship++ {
			arrival := broadcast("b", second, []float64{0.01, 0.1}[ship%2], 0)
			report := &arrival.Scan.Tracks[0]
			report.Label, report.MMSI, report.Lat = fmt.Sprint(ship), report.MMSI+uint32(ship), report.Lat+float64(ship)/500
			arrivals = append(arrivals, arrival)
		}
	}
	checkNoMailMissed(t, fourSectors, append(arrivals, broadcast("b", 900, 1, 0)))
}
