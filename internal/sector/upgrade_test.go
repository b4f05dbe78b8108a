package sector_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

// One vessel crosses a zone, a new one stays in another, and one calls for help, about when the cache is dropped.
func TestAlertsAroundAnUpgradeKeepTheirIDsAndAcknowledgements(t *testing.T) {
	for _, dropS := range []int{20, 26, 30, 36} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site) && second < 22:
				return parseReports(second, "1,e=-250,ve=10")
			case isRadar(site):
				return parseReports(second, "1,e=-250,ve=10", "2,e=-280,n=3000,ve=10")
			case site == "ais" && second == 23:
				return parseReports(second, "beacon,n=-2000,mmsi=972000001")
			}
			return nil
		}
		f.run(2)
		f.act(api.PutZone, api.Operation{Zone: boxZone("range", 0, -500, 50, 500)})
		f.act(api.PutZone, api.Operation{Zone: boxZone("field", 0, 2500, 5000, 3500)})
		f.run(18)
		last := f.final
		for f.second < 36 {
			if f.run(1); f.second <= dropS {
				last = f.final
			}
		}
		f.act(api.Acknowledge, api.Operation{Alert: f.alerts(api.AlertZone)[0].ID})
		f.run(1)
		listed := func() (list []string) {
			for _, alert := range f.watch().Alerts(alerts.Now) {
				list = append(list, asJSON([]any{alert.ID, alert.Kind, alert.RaisedMs - epochMs, alert.Acknowledged != nil}))
			}
			return list
		}
		before := listed()
		f.second = 50
		f.takeOver(last.LastSnapshot())
		if f.run(20); len(before) != 3 || !slices.Equal(listed(), before) {
			t.Errorf("with a drop in second %d, the alerts were\n%v\nand are\n%v", dropS, before, listed())
		}
	}
}

func TestANoteOnAVesselWithoutAnMMSIIsOnItAfterARestoreUnderNewRules(t *testing.T) {
	for name, c := range map[string]struct {
		after  string
		wanted bool
	}{"it has held its course": {"8,ve=5", true}, "another vessel has its label": {"8,n=4000,ve=5", false}} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case site == "a" && second < 15: // the only label that the operator saw
				return parseReports(second, "1,ve=5")
			case site == "b" && second >= 100:
				return parseReports(second, c.after, "9,n=200,ve=5")
			case site == "b" && second >= 10:
				return parseReports(second, "8,ve=5", "9,n=200,ve=5")
			}
			return nil
		}
		f.run(8)
		f.act(api.PutNote, api.Operation{Text: "board her", Tracks: []api.Sighting{{ID: f.trackOf("a", "1").ID}}})
		f.run(42)
		f.second = 600
		f.takeOver(f.final.Snapshot())
		f.run(20)
		holder := f.watch().Notes(alerts.Now)[0].Track
		if onIt := holder == f.trackOf("b", "8").ID; onIt != c.wanted || holder == f.trackOf("b", "9").ID {
			t.Errorf("if %s, the note is on %s, and the tracks are %v", name, holder, idsOf(f.live))
		}
	}
}

func TestAnAlertOfTheOneStepAfterTheSnapshotOutlastsAnUpgrade(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) && second <= 20 {
			return parseReports(second, "1,ve=1")
		}
		return nil
	}
	f.run(20)
	snapshot := f.final.LastSnapshot()
	f.act(api.PutZone, api.Operation{Zone: boxZone("range", -500, -500, 500, 500)})
	f.run(1)
	before := f.alerts(api.AlertZone)
	f.second = 60
	f.takeOver(snapshot)
	if f.run(2); len(before) != 1 || len(f.alerts(api.AlertZone)) != 1 || f.alerts(api.AlertZone)[0].ID != before[0].ID {
		t.Errorf("the alerts were %s, and are %s", asJSON(before), asJSON(f.alerts(api.AlertZone)))
	}
}

// The snapshot is from before the division, and has an alert in the waters of each half.
func TestAnUpgradeJustAfterADivisionLeavesEachHalfOnlyItsOwnAlerts(t *testing.T) {
	p := newPair(halvedCoast(), promptly)
	p.apply(0, milliseconds(0), sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	beacons := parseReports(0, "west,e=-4000,mmsi=972000001", "east,e=4000,mmsi=972000002")
	p.apply(0, milliseconds(0), sector.Record{Scan: &api.Scan{Site: "a", TimeMs: milliseconds(0), Tracks: beacons}})
	p.sail(0, 35)
	snapshot := cutAt(p.cuts[0], 10, sector.FinalRevision).LastSnapshot()
	for index, entries := range p.logs {
		s := must(sector.Open(p.layout, index, snapshot))
		_, fromMs := s.ReplayFromMs()
		memory, _ := cutAt(replay(s, append(entries, logEntry{stampMs: milliseconds(41.2)}), fromMs), 41, 0).Watch()
		if calls := slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertDistress }); len(calls) != 1 {
			t.Errorf("half %d has %s", index, asJSON(calls))
		}
	}
}

// The snapshot is from before the alert. The ship broadcasts again before the new rules have watched it for long.
func TestASwitchOffThatIsBeingProvedOutlastsAnUpgrade(t *testing.T) {
	f, silentUntil := newDuty(t), math.MaxInt
	f.reports = func(site string, second int) []api.Report {
		switch {
		case isRadar(site):
			return parseReports(second, "1,ve=5")
		case site == "ais" && (second < 40 || second >= silentUntil):
			return parseReports(second, "1,ve=5,mmsi=235000001,status=0")
		}
		return nil
	}
	f.run(40)
	var finals []*sector.Cut
	for len(f.alerts(api.AlertAISOff)) == 0 && f.second < 300 {
		f.run(1)
		finals = append(finals, f.final)
	}
	f.second += 10
	silentUntil = f.second
	f.takeOver(finals[len(finals)-10].Snapshot())
	if f.run(20); len(f.alerts(api.AlertAISOff)) != 1 {
		t.Errorf("the alert that was raised in second %d is gone", silentUntil-11)
	}
}

func TestEverySecondOfAStopForNewRulesGetsItsFinal(t *testing.T) {
	var entries []logEntry
	for second := range 31 {
		entries = append(entries, scanEntry("a", float64(second), "1,ve=2"))
	}
	entries = withEveryTick(entries, 30.7)
	old := cutAt(replay(sector.New(smallCoast(), 0), entries, 0), 20, sector.FinalRevision)
	s := must(sector.Open(smallCoast(), 0, old.LastSnapshot()))
	_, fromMs := s.ReplayFromMs()
	wantedMs := milliseconds(21)
	for _, cut := range replay(s, append(slices.Clip(entries), logEntry{stampMs: milliseconds(92.6)}), fromMs) {
		if cut.Final && cut.TimeMs == wantedMs {
			wantedMs += 1000
		}
	}
	if wantedMs != milliseconds(83) {
		t.Errorf("second %d has no final", (wantedMs-epochMs)/1000)
	}
}

// The old rules have run for two minutes since the other nodes were upgraded. One label has meanwhile passed to another vessel.
func TestNewRulesHaveTheIDsAndAlertsOfTheOldRulesLastMinutes(t *testing.T) {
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
	f.run(150)
	shown, calls := []api.Track{f.trackOf("a", "1"), f.trackOf("a", "2")}, f.alerts(api.AlertDistress)
	f.upgrade()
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
