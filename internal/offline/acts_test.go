package offline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
)

// changingSites adds sites to every sector from various seconds, and bars each for a time. All report ships in all the sectors.
func changingSites(chance *rand.Rand) (acts, scans []*api.Arrival, barred map[string][2]int) {
	barred = map[string][2]int{}
	for k := range 6 {
		id, fromS := fmt.Sprint("new-", chance.IntN(1000), "-", k), 15+chance.IntN(3)*5
		barred[id] = [2]int{35 + chance.IntN(5), 45 + chance.IntN(5)}
		act := func(loggedS, effectS int, act api.Act) {
			act.ID, act.EffectMs = fmt.Sprint(id, act.Kind), startMs+1000*int64(effectS)
			acts = append(acts, &api.Arrival{ReceivedMs: startMs + 1000*int64(loggedS), Act: &act})
		}
		act(0, fromS, api.Act{Kind: api.PutSite, Site: &api.Site{ID: id, Kind: "ais", Lat: 50.5, Lon: -1.5 + 3*float64(k%4)}})
		act(barred[id][0]-1, barred[id][0], api.Act{Kind: api.Quarantine, SiteID: id})
		act(barred[id][1]-1, barred[id][1], api.Act{Kind: api.Release, SiteID: id})
		for second := fromS; second < 70; second += 1 + chance.IntN(3) {
			scan := broadcast(id, second, 0, 0)
			report := scan.Scan.Tracks[0]
			scan.Scan.Tracks = nil
			for ship, lon := range []float64{-1, -0.001, 2.999, 3.001, 7} {
				report.Label, report.MMSI, report.Lon = fmt.Sprint(ship), 235_000_001+uint32(ship), lon
				scan.Scan.Tracks = append(scan.Scan.Tracks, report)
			}
			scans = append(scans, scan)
		}
	}
	return acts, scans, barred
}

func TestSitesThatAreAddedInAnyOrderAndBarredGiveTheSameFinalsInEverySector(t *testing.T) {
	for seed := range uint64(6) {
		chance := rand.New(rand.NewPCG(seed, 2))
		acts, scans, barred := changingSites(chance)
		want, _ := wholeCoast(slices.Concat(acts, scans))
		chance.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
		chance.Shuffle(len(scans), func(i, j int) { scans[i], scans[j] = scans[j], scans[i] })
		got, _ := wholeCoast(slices.Concat(acts, scans))
		for second := range 70 {
			if asJSON(got[second]) != asJSON(want[second]) {
				t.Fatalf("seed %d: the final of second %d was %s, and in another order is %s", seed, second, asJSON(want[second]), asJSON(got[second]))
			}
			for _, track := range want[second] {
				for _, source := range track.Sources {
					if during := barred[source.Site]; during[0] <= second && second < during[1] {
						t.Fatalf("seed %d: %s is barred in the seconds %v, and is in the final of second %d", seed, source.Site, during, second)
					}
				}
			}
		}
		if len(want[65]) != 5 {
			t.Errorf("seed %d: five ships end as %d tracks", seed, len(want[65]))
		}
	}
}

// The coast divides at second 30, and a ship sails into the zone in the new half.
func TestAZoneInARecordingHoldsInBothHalvesWheneverItIsDrawnOrRemoved(t *testing.T) {
	whole := fourSectors.Coast
	whole.SitesPerSector, whole.SitesPerRegion = 4, 1
	for _, westLon := range []float64{-1, 7} {
		for _, c := range []struct{ drawnS, removedS, want int64 }{{5, 200, 1}, {35, 200, 1}, {5, 35, 0}, {35, 40, 0}} {
			zone := &api.Zone{ID: "zone", Polygon: [][2]float64{{westLon, 50.3}, {westLon, 50.5}, {westLon + 0.1, 50.5}, {westLon + 0.1, 50.3}}}
			arrivals := []*api.Arrival{
				{ReceivedMs: startMs + 1000, Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}},
				{ReceivedMs: startMs + 1000*c.drawnS, Act: &api.Act{ID: "draw", Kind: api.PutZone, Operation: api.Operation{Zone: zone}}},
				{ReceivedMs: startMs + 1000*c.removedS, Act: &api.Act{ID: "remove", Kind: api.RemoveZone, Operation: api.Operation{Zone: &api.Zone{ID: zone.ID}}}},
			}
			for second := range 100 {
				arrivals = append(arrivals, broadcast("a", second, westLon+float64(10*(second-60))/70_950, 10))
			}
			var raised int64
			run := offline.New(coast.NewLayout(whole), offline.Options{OnPicture: func(offline.Result) error { return nil }, OnAlert: func(alert api.Alert, _ *sector.Cut) error {
				if alert.Zone == zone.ID && alert.EndedMs == 0 {
					raised++
				}
				return nil
			}})
			for _, arrival := range slices.SortedStableFunc(slices.Values(arrivals), func(a, b *api.Arrival) int { return int(a.ReceivedMs - b.ReceivedMs) }) {
				if ack := must(run.Feed(arrival)); ack.Error != "" {
					t.Fatal(ack.Error)
				}
			}
			if must(0, run.Finish()); raised != c.want {
				t.Errorf("%+v at longitude %g: %d alerts", c, westLon, raised)
			}
		}
	}
}

func TestARecordingOfSeveralSectorsMayBeginAtAnyTimeNearZero(t *testing.T) {
	for _, firstMs := range []int64{0, 1, 99, 100, 500, 999, 1000, 1001, 4999, 10_499, 10_500} {
		arrivals := []*api.Arrival{{Act: &api.Act{ID: "add", Kind: api.PutSite, Site: &api.Site{ID: "new", Kind: "ais", Lat: 50.5, Lon: 4}}}}
		for second := range 30 {
			for _, site := range []string{"a", "new"} {
				arrival := broadcast(site, second, 0.001, 0)
				arrival.ReceivedMs += firstMs - startMs
				arrival.Scan.TimeMs, arrivals = arrival.ReceivedMs, append(arrivals, arrival)
			}
		}
		if finals, _ := wholeCoast(arrivals); len(finals[25-startMs/1000]) != 1 {
			t.Errorf("from %d ms, the final of second 25 has %d tracks", firstMs, len(finals[25-startMs/1000]))
		}
	}
}
