package sector_test

import (
	"os"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// The program of rules 89 wrote the file, after a zone had been drawn about a moored ship, a note put on that, and a site added.
func TestWhatPeopleDidIsSalvagedFromACheckpointOfOlderRules(t *testing.T) {
	checkpoint, err := os.ReadFile("testdata/fusion-89.checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	handover, err := sector.Salvage(checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, Sites: []coast.Site{{ID: "ais", Kind: coast.AIS, Lat: 50.5, RangeM: 30_000}},
	})
	const restoredMs = 1_800_003_600_000
	s, err := sector.TakeOver(layout, 0, restoredMs, sector.Record{Handover: handover})
	if err != nil {
		t.Fatal(err)
	}
	var memory *alerts.Memory
	for nowMs := int64(restoredMs); nowMs < restoredMs+5000; nowMs += 1000 {
		for _, cut := range s.Apply(nowMs, sector.Record{Scan: &api.Scan{Site: "added", TimeMs: nowMs}}).Cuts {
			if cut.Prepare(); cut.Watched() {
				memory, _ = cut.Watch()
			}
		}
	}
	zones, notes, raised := memory.Zones(alerts.Now), memory.Notes(alerts.Now), memory.Alerts(alerts.Now)
	if len(zones) != 1 || len(notes) != 1 || notes[0].Text != "hailed" || len(raised) == 0 || len(memory.Sensors) != 2 {
		t.Errorf("there are %d sites, the zones %+v, the notes %+v and the alerts %+v", len(memory.Sensors), zones, notes, raised)
	}
	if older, err := sector.WatchIn(checkpoint); err != nil || len(older.Alerts(alerts.Now)) != 1 {
		t.Errorf("its past alerts cannot be listed: %v", err)
	}
}

// The replica that has run the old rules alone for two minutes has failed. One label has meanwhile passed to another vessel.
func TestARenewedHandoverHasTheIDsAndAlertsThatCameAfterTheNodesOwn(t *testing.T) {
	checkRenewedHandover(t, true)
}

// The waiting node has another coast file, and so cannot ask for the pictures.
func TestAHandoverThatIsRenewedWithoutPicturesKeepsTheNewIDs(t *testing.T) {
	known.Bug(t, "S-36")
	checkRenewedHandover(t, false)
}

func checkRenewedHandover(t *testing.T, withPictures bool) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case site == "ais" && second == 100:
			return parseReports(second, "overboard,n=-3000,mmsi=972000001,status=14")
		case site == "a" && second < 40:
			return parseReports(second, "1,ve=5")
		case site == "a" && second > 90:
			return parseReports(second, "1,n=4000,ve=-3", "2,n=2000,ve=2")
		}
		return nil
	}
	f.run(20)
	own := f.final.Handover()
	f.run(110)
	salvaged := must(sector.Salvage(f.final.Checkpoint()))
	f.run(20)
	shown, calls := []api.Track{f.trackOf("a", "1"), f.trackOf("a", "2")}, f.alerts(api.AlertDistress)
	var fetched []api.Track
	if withPictures {
		fetched = shown
	}
	renewed, _, err := sector.Renewed(own, salvaged, fetched, f.live.TimeMs)
	f.takeOver(must(renewed, err))
	f.run(5)
	for _, before := range shown {
		if id := f.trackOf("a", before.Sources[0].Label).ID; id != before.ID {
			t.Errorf("%s is now %s", before.ID, id)
		}
	}
	if kept := f.alerts(api.AlertDistress); len(kept) != 1 || kept[0].ID != calls[0].ID {
		t.Errorf("the alerts were %s, and are %s", asJSON(calls), asJSON(kept))
	}
}
