package sector_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// A ferry is out of range between its calls, and has a new id each time. Its note is removed at its second call.
func TestARemovedNoteStaysRemovedThroughManyChangesOfID(t *testing.T) {
	known.Bug(t, "W-15")
	f, call := newDuty(t), 0
	f.reports = func(site string, second int) []api.Report {
		if site == "ais" && call >= 0 {
			return dutyReports(second, fmt.Sprint(call, ",mmsi=235000001,status=0"))
		}
		return nil
	}
	for k := range 100 {
		call = k
		f.run(5)
		if text, writes := map[int]string{0: "suspected of smuggling", 1: ""}[k]; writes {
			f.act(api.PutNote, api.Operation{Text: text, Tracks: []api.Sighting{dutySighting(f.trackOf("ais", fmt.Sprint(k)))}})
			f.run(2)
		}
		if notes := f.watch().Notes(alerts.Now); k > 0 && len(notes) > 0 {
			t.Fatalf("at its call number %d the ferry has the notes %s", k+1, asJSON(notes))
		}
		call = -1
		f.run(15)
		f.second += 900
		f.run(15)
	}
}

// One zone is removed to make room for another, and then the removal is undone. The sector may refuse that.
func TestAnUndoPushesNoConfirmedZoneOutOfForce(t *testing.T) {
	f := newDuty(t)
	f.reports = func(string, int) []api.Report { return nil }
	f.run(2)
	for k := range coast.MostZones {
		f.act(api.PutZone, api.Operation{Zone: dutyBox(fmt.Sprint("old ", k), 0, 0, 100, 100)})
	}
	removal := f.act(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "old 0"}})
	f.act(api.PutZone, api.Operation{Zone: dutyBox("firing range", 0, 0, 100, 100)})
	f.run(2)
	f.offer(api.Act{ID: "undo", Kind: api.Undo, Operation: api.Operation{Undoes: removal}})
	f.run(2)
	if zones := f.watch().Zones(alerts.Now); !slices.ContainsFunc(zones, func(z api.Zone) bool { return z.ID == "firing range" }) {
		t.Errorf("nobody removed the firing range, and it is not among the %d zones", len(zones))
	}
}

// Two ships meet head on, just north of an anchorage of 1,100 boats. "Large ships want more than the defaults."
func TestLookingFurtherAheadHidesNoCollision(t *testing.T) {
	for _, aheadS := range []float64{0, 300} {
		f := newDuty(t)
		f.reports = func(site string, second int) (reports []api.Report) {
			if site != "a" && site != "ais" {
				return nil
			}
			texts := []string{"1,e=-480,ve=12", "2,e=320,ve=-8"}
			for k := range 1100 {
				texts = append(texts, fmt.Sprintf("boat %d,e=%d,n=%d,sigma=5", k, 500+k%44*100, -3300+k/44*100))
			}
			reports = dutyReports(second, texts...)
			for i := range reports {
				if site == "ais" {
					reports[i].MMSI = uint32(235_000_000 + i)
				}
			}
			return reports
		}
		f.run(1)
		zone := dutyBox("strait", -20_000, -20_000, 20_000, 20_000)
		zone.Entry, zone.CollisionS = api.EntryNone, aheadS
		f.act(api.PutZone, api.Operation{Zone: zone})
		f.run(42)
		if len(f.alerts(api.AlertCollision)) == 0 {
			t.Errorf("with a collision_s of %.0f, the two have collided and there was no alert", aheadS)
		}
	}
}

// The guide allows 256 zones of 2,000 corners. These are 40, such as the limits of fisheries along a coast. No vessel is inside one.
func TestZonesWithinTheirLimitsCostLittleOfEachSecond(t *testing.T) {
	const zones, corners, ships = 40, 2000, 12_000
	f := newDuty(t)
	f.reports = func(site string, second int) (reports []api.Report) {
		for k := 0; site == "ais" && k < ships; k++ {
			reports = append(reports, dutyReports(second, fmt.Sprintf("%d,e=%d,n=%d,mmsi=%d", k, k%120*200-12_000, k/120*200-10_000, 236_000_000+k))...)
		}
		return reports
	}
	quickest := func() (least time.Duration) {
		least = time.Hour
		for range 3 {
			began := time.Now()
			f.run(1)
			least = min(least, time.Since(began))
		}
		return least
	}
	f.run(12)
	before := quickest()
	var polygon [][2]float64 // a thin band round three sides of the vessels
	for k := range corners {
		along, radius := math.Pi*1.5*math.Abs(float64(2*k+1)/corners-1), 1-0.01*float64(2*k/corners)
		polygon = append(polygon, [2]float64{originLon + 0.4*radius*math.Cos(along), originLat + 0.25*radius*math.Sin(along)})
	}
	for k := range zones {
		f.act(api.PutZone, api.Operation{Zone: &api.Zone{ID: fmt.Sprint(k), Polygon: polygon}})
	}
	if after := quickest(); after > 5*before {
		t.Errorf("a second of %d vessels took %v, and with the zones takes %v", ships, before, after)
	}
}
