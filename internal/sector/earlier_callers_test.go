package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestAVesselWhoseCallStandsFromAnEarlierReleaseIsFlagged(t *testing.T) {
	const beganMs, mmsi = 1_800_000_000_000, 235_000_001
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 49, North: 51}, Sites: []coast.Site{{ID: "a", Kind: coast.AIS, Lat: 50, Lon: -1, RangeM: 30_000}},
	})
	ship := api.Report{Label: "1", MMSI: mmsi, Existence: 1, State: api.State{Lat: 50, Lon: -1.1, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
	lastFinal := func(s *sector.Sector, fromS, toS int64) (final *sector.Cut) {
		for second := fromS; second < toS; second++ {
			scan := &api.Scan{Site: "a", TimeMs: beganMs + 1000*second, Tracks: []api.Report{ship}}
			if second == 5 {
				scan.Calls = []api.Call{{Kind: api.DSCCall, MMSI: mmsi}}
			}
			for _, cut := range s.Apply(scan.TimeMs+50, sector.Record{Scan: scan}).Cuts {
				if cut.Final {
					final = cut
				}
			}
		}
		return final
	}
	stored, err := lastFinal(sector.New(layout, 0), 0, 30).LastSnapshot().Read()
	if err != nil {
		t.Fatal(err)
	}
	open := &stored.Watch.Conditions[0]
	open.Message, open.MessageMs, open.Calls = open.Calls[0].Call, open.Calls[0].CameMs, nil
	stored.Rules, stored.Orders.Callers = "earlier "+stored.Rules, nil
	upgraded, err := sector.Open(layout, 0, stored.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	if track := lastFinal(upgraded, 15, 50).Tiles[0].Tracks()[0]; track.Flags&api.Distress == 0 {
		t.Errorf("its flags are %v", track.Flags)
	}
}

func TestACallThatOnlyAnotherSectorKeptFromAnEarlierReleaseFlagsItsVessel(t *testing.T) {
	l := newListeners(2)
	l.ship = "1,e=9000,mmsi=235000001,status=0"
	l.hear(0, api.Call{Kind: api.DSCCall, MMSI: 235000001})
	l.run(40)
	for index := range l.sectors {
		stored := must(cutAt(l.cuts[index], 30, sector.FinalRevision).LastSnapshot().Read())
		open := &stored.Watch.Conditions[0]
		open.Message, open.MessageMs, open.Calls, open.FixMs = open.Calls[0].Call, open.Calls[0].CameMs, nil, 0
		stored.Rules, stored.Orders.Callers, stored.Orders.Reminders = "earlier "+stored.Rules, nil, nil
		if stored.Notice.Reminders, stored.EarlierNotices = nil, nil; index == 1 {
			stored.Watch.Conditions, stored.Watch.Raised, stored.Orders.CallsTaken = nil, nil, nil
		}
		l.sectors[index] = must(sector.Open(l.layout, index, stored.Snapshot()))
	}
	if l.run(20); countFlagged(l.live(1)) != 1 || len(l.open()) != 1 {
		t.Errorf("%d tracks are flagged, and the alerts are %s", countFlagged(l.live(1)), asJSON(l.open()))
	}
}
