package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// At second 25 a craft runs through a zone, and a ship says for three seconds that it is in distress.
func TestPuttingTheFinalsOffCostsNoPictureAndNoAlert(t *testing.T) {
	const fromS, untilS = 20, 35
	west, east := parseReport("1,e=0,n=-500", 0), parseReport("1,e=60,n=500", 0)
	c := smallCoast().Coast
	c.Zones = []api.Zone{{ID: "boom", Polygon: [][2]float64{{west.Lon, west.Lat}, {east.Lon, west.Lat}, {east.Lon, east.Lat}, {west.Lon, east.Lat}}}}
	run := func(behind bool) (firsts []int64, finals []string, raised []api.AlertKind) {
		var entries []logEntry
		for second := 0.0; second < 60; second++ {
			nowMs, ship := milliseconds(second), parseReport("1,n=3000,ve=4,mmsi=235000001", second)
			if ship.Status = api.Some[uint8](0); 25 <= second && second < 28 {
				ship.Status = api.Some[uint8](14)
			}
			entries = append(entries,
				logEntry{nowMs, sector.Record{Scan: &api.Scan{Site: "ais", TimeMs: nowMs, Tracks: []api.Report{ship}}}},
				logEntry{nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport("1,e=-490,ve=20,sigma=3", second)}}}},
				logEntry{nowMs, sector.Record{Behind: behind && fromS <= second && second < untilS, CaughtUp: behind && second == untilS}})
		}
		for _, cut := range replay(sector.New(coast.NewLayout(c), 0), withEveryTick(entries, 60), 0) {
			if second := (cut.TimeMs - epochMs) / 1000; cut.Final {
				finals = append(finals, fmt.Sprint(second, cut.Digest()))
			} else if cut.Revision == 0 {
				firsts = append(firsts, second)
			}
			if cut.Watched() {
				_, changed := cut.Watch()
				for _, alert := range changed {
					raised = append(raised, alert.Kind)
				}
			}
		}
		return firsts, finals, raised
	}
	wantFirsts, wantFinals, wantRaised := run(false)
	firsts, finals, raised := run(true)
	if !slices.Equal(firsts, wantFirsts) {
		t.Errorf("only the seconds %v have a revision 0", firsts)
	}
	if !slices.Equal(finals, wantFinals) {
		t.Error("a final has changed, or is left out")
	}
	for _, kind := range []api.AlertKind{api.AlertZone, api.AlertDistress} {
		if !slices.Contains(wantRaised, kind) || !slices.Contains(raised, kind) {
			t.Errorf("an alert of the kind %s is raised in a calm: %v, and with the finals put off: %v", kind, slices.Contains(wantRaised, kind), slices.Contains(raised, kind))
		}
	}
}
