package sector_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// At second 25 a craft runs through a zone,
// and a ship says for three seconds that it is in distress.
func TestASectorThatIsBehindLeavesOutNoPictureNoFinalAndNoAlert(t *testing.T) {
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
				logEntry{nowMs, sector.Record{Behind: behind && fromS <= second && second < untilS}})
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
			t.Errorf("an alert of the kind %s is raised when all is well: %v, and when it is behind: %v", kind, slices.Contains(wantRaised, kind), slices.Contains(raised, kind))
		}
	}
}

// The contract promises a picture for every second.
func TestEverySecondHasARevision0WhileTheSectorIsBehind(t *testing.T) {
	var entries []logEntry
	for second := 0.0; second < 30; second++ {
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(second), Tracks: []api.Report{parseReport("1,ve=2", second)}}
		entries = append(entries, logEntry{scan.TimeMs, sector.Record{Scan: scan}}, logEntry{scan.TimeMs, sector.Record{Behind: second >= 10}})
	}
	published := 0
	for _, cut := range replay(sector.New(smallCoast(), 0), withEveryTick(entries, 30), 0) {
		if second := (cut.TimeMs - epochMs) / 1000; cut.Revision == 0 && 10 <= second && second < 25 {
			published++
		}
	}
	if published != 15 {
		t.Errorf("%d of 15 seconds have a revision 0", published)
	}
}

func TestTheLiveStepsOvertakeTheFinalsFromATickThatSaysBehindUntilOneThatSaysCaughtUp(t *testing.T) {
	layout, calm := halvedCoast(), eventfulLog()
	entries := append(slices.Clone(calm),
		logEntry{milliseconds(54.7), sector.Record{CaughtUp: true}}, // after its outage
		logEntry{milliseconds(59.7), sector.Record{Behind: true}}, logEntry{milliseconds(70.7), sector.Record{CaughtUp: true}})
	slices.SortStableFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.stampMs, b.stampMs) })
	want, got := replay(sector.New(layout, 0), calm, 0), replay(sector.New(layout, 0), entries, 0)
	for _, cut := range got {
		within := milliseconds(60.5) <= cut.DueMs() && cut.DueMs() <= milliseconds(70.5)
		if cut.Final && cut.DueMs() > milliseconds(55) && cut.DueMs() < milliseconds(75) && cut.OutOfOrder() != within {
			t.Errorf("the final that is due at %d is overtaken: %v", cut.DueMs()-epochMs, cut.OutOfOrder())
		}
	}
	checkResumes(t, layout, entries, got)
	open := func(cut *sector.Cut) bool { return !cut.Final }
	if !slices.Equal(describe(slices.DeleteFunc(got, open)), describe(slices.DeleteFunc(want, open))) {
		t.Error("the finals differ")
	}
}
