package offline_test

import (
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
		arrivals = append(arrivals, broadcast("a", second, 6, 0))
		if id := map[int]string{2: "s1", 70: "s2"}[second]; id != "" {
			arrivals = append(arrivals, &api.Arrival{ReceivedMs: startMs + 1000*int64(second), Act: &api.Act{ID: id, Kind: api.Divide, Sector: id}})
		}
	}
	checkNoMailMissed(t, coast.NewLayout(whole), arrivals)
}

// The east goes on telling of a ship that it has lost, while the clock jumps.
func TestALongSilenceInARecordingMissesNoMail(t *testing.T) {
	for firstS := range 5 {
		var arrivals []*api.Arrival
		for second := range 610 {
			if second < 40 || second >= 580 {
				arrivals = append(arrivals, broadcast("a", firstS+second, 0.1, 1))
			}
		}
		checkNoMailMissed(t, fourSectors, arrivals)
	}
}
