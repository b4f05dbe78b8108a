package offline_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
)

// alertsOf fuses some scans, each of which arrives at once, and returns the alerts as they are raised.
func alertsOf(t *testing.T, sites []coast.Site, scans []api.Scan) (raised []api.Alert) {
	t.Helper()
	run := offline.New(coast.NewLayout(coast.Coast{Bounds: twoRegions.Coast.Bounds, Sites: sites}), offline.Options{
		OnPicture: func(offline.Result) error { return nil },
		OnAlert:   func(a api.Alert, _ *sector.Cut) error { raised = append(raised, a); return nil },
	})
	for _, scan := range scans {
		if ack, err := run.Feed(&api.Arrival{ReceivedMs: scan.TimeMs, Scan: scan}); err != nil || len(ack.Refused) > 0 || ack.Error != "" {
			t.Fatal(ack, err)
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	return raised
}

func TestACallThatAPatrolHearsLiesWhereThePatrolIs(t *testing.T) {
	cutter := coast.Site{ID: "cutter", Kind: coast.AIS, Lat: 50.9, Lon: -0.9, RangeM: 20_000, Moving: true}
	call := api.Scan{Site: "cutter", TimeMs: startMs, Origin: &api.Origin{Lat: 50.1, Lon: 0.8}, Calls: []api.Call{{Kind: api.DSCCall, MMSI: 235000001}}}
	raised := alertsOf(t, []coast.Site{cutter}, []api.Scan{call})
	if len(raised) == 0 || raised[0].Kind != api.AlertDistress || raised[0].Lat != 50.1 || raised[0].Lon != 0.8 {
		t.Errorf("the alerts are %+v", raised)
	}
}

// A radar and a receiver hold a boat for three minutes. Both then send empty scans for three more, and only the receiver goes on.
func TestAPatrolsSilenceIsNoEvidence(t *testing.T) {
	var scans []api.Scan
	for second := range int64(480) {
		scan := api.Scan{Site: "radar", TimeMs: startMs + 1000*second}
		heard := api.Scan{Site: "ais", TimeMs: scan.TimeMs}
		if boat := (api.State{Lat: 50.5, Lon: 5 * float64(second) / 70_900, Ve: 5, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}}); second < 180 {
			scan.Tracks = []api.Report{{Label: "1", State: boat, Existence: 0.99}}
			heard.Tracks = []api.Report{{Label: "1", State: boat, Existence: 0.99, MMSI: 235000001}}
		}
		if scans = append(scans, heard); second < 360 {
			scans = append(scans, scan)
		}
	}
	for _, moving := range []bool{false, true} {
		sites := []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50.52, RangeM: 20_000, Moving: moving}, {ID: "ais", Kind: coast.AIS, Lat: 50.48, RangeM: 20_000}}
		raised := alertsOf(t, sites, scans)
		for _, kind := range []api.AlertKind{api.AlertLost, api.AlertBlind} {
			if slices.ContainsFunc(raised, func(a api.Alert) bool { return a.Kind == kind }) == moving {
				t.Errorf("moving: %v. Of %q, the alerts are %+v", moving, kind, raised)
			}
		}
	}
}
