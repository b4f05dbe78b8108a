package sector_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func TestNewRulesCutOnlyTheFinalsThatTheOldCannotHaveServed(t *testing.T) {
	var entries []logEntry
	for second := range 31 {
		entries = append(entries, scanEntry("a", float64(second), "1,ve=2"))
	}
	entries = withEveryTick(entries, 30.7)
	old := cutAt(replay(sector.New(smallCoast(), 0), entries, 0), 5, sector.FinalRevision)
	for second := 34.0; second < 38; second += 0.5 { // the replicas that wait tick too
		entries = append(entries, logEntry{stampMs: milliseconds(second)})
	}
	for name, c := range map[string]struct {
		stoppedMs int64
		first     float64
	}{
		"nobody read those ticks":     {milliseconds(30.7), 21},
		"somebody read the first few": {milliseconds(35.7), 26},
		"it is not known who did":     {0, 28},
		"scans were logged later":     {milliseconds(25), 20},
	} {
		handover := must(sector.Updated(old.Handover(), nil, c.stoppedMs))
		s := must(sector.TakeOver(smallCoast(), 0, milliseconds(38.7), sector.Record{Handover: handover}))
		_, fromMs := s.ReplayFromMs()
		wantedMs := milliseconds(c.first)
		for _, cut := range replay(s, append(slices.Clip(entries), logEntry{stampMs: milliseconds(39.6)}), fromMs) {
			if !cut.Final {
				continue
			}
			if cut.TimeMs != wantedMs || !slices.Equal(idsOf(cut), idsOf(old)) {
				t.Fatalf("if %s, the final of %d has %v, where that of %d should have %v", name, cut.TimeMs-epochMs, idsOf(cut), wantedMs-epochMs, idsOf(old))
			}
			wantedMs += 1000
		}
		if wantedMs != milliseconds(30) {
			t.Errorf("if %s, the finals end before %d", name, wantedMs-epochMs)
		}
	}
}

// One vessel crosses a zone, a new one stays in another, and one calls for help, all after the handover.
func TestAlertsAfterTheHandoverKeepTheirIDsAndAcknowledgements(t *testing.T) {
	for _, notedUpTo := range []int{0, 26, 30, 60} { // an earlier program notes none, and a power cut takes the last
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
		handover := f.final.Handover()
		var news []sector.Supplement
		for f.second < 36 {
			if f.run(1); f.second <= notedUpTo {
				news = append(news, f.live.SupplementAfter(f.live.TimeMs-1000))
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
		f.takeOver(must(sector.Updated(handover, news, 0)))
		if f.run(20); len(before) != 3 || !slices.Equal(listed(), before) {
			t.Errorf("with notes up to second %d, the alerts were\n%v\nand are\n%v", notedUpTo, before, listed())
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
		checkpoint := f.final.Checkpoint()
		handover := must(sector.NameNoted(must(sector.Salvage(checkpoint)), checkpoint, func(_, _ int64, show func(*api.Scan)) error {
			for _, entry := range f.log {
				if entry.record.Scan != nil {
					show(entry.record.Scan)
				}
			}
			return nil
		}))
		f.second = 600
		f.takeOver(handover)
		f.run(20)
		holder := f.watch().Notes(alerts.Now)[0].Track
		if onIt := holder == f.trackOf("b", "8").ID; onIt != c.wanted || holder == f.trackOf("b", "9").ID {
			t.Errorf("if %s, the note is on %s, and the tracks are %v", name, holder, idsOf(f.live))
		}
	}
}

// A new watch takes every dark vessel for a young one, and would pass it over for longer than the epilogue lasts.
func TestAnAlertOfTheOneStepAfterTheHandoverOutlastsAnUpgrade(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) && second <= 20 {
			return parseReports(second, "1,ve=1")
		}
		return nil
	}
	f.run(20)
	handover := f.final.Handover()
	f.act(api.PutZone, api.Operation{Zone: boxZone("range", -500, -500, 500, 500)})
	f.run(1)
	before := f.alerts(api.AlertZone)
	f.second = 60
	f.takeOver(handover)
	if f.run(2); len(before) != 1 || len(f.alerts(api.AlertZone)) != 1 || f.alerts(api.AlertZone)[0].ID != before[0].ID {
		t.Errorf("the alerts were %s, and are %s", asJSON(before), asJSON(f.alerts(api.AlertZone)))
	}
}

// The handover is from before the division, and has an alert in the waters of each half.
func TestAnUpgradeJustAfterADivisionLeavesEachHalfOnlyItsOwnAlerts(t *testing.T) {
	p := newPair(halvedCoast(), promptly)
	p.apply(0, milliseconds(0), sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	beacons := parseReports(0, "west,e=-4000,mmsi=972000001", "east,e=4000,mmsi=972000002")
	p.apply(0, milliseconds(0), sector.Record{Scan: &api.Scan{Site: "a", TimeMs: milliseconds(0), Tracks: beacons}})
	p.sail(0, 35)
	handover := cutAt(p.cuts[0], 10, sector.FinalRevision).Handover()
	for index, entries := range p.logs {
		s := must(sector.TakeOver(p.layout, index, milliseconds(40.7), sector.Record{Handover: handover}))
		_, fromMs := s.ReplayFromMs()
		memory, _ := cutAt(replay(s, append(entries, logEntry{stampMs: milliseconds(41.2)}), fromMs), 41, 0).Watch()
		if calls := slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertDistress }); len(calls) != 1 {
			t.Errorf("half %d has %s", index, asJSON(calls))
		}
	}
}

// An earlier program notes no alerts after its handover. The ship broadcasts again before the new rules have watched it for long.
func TestASwitchOffOutlastsAKillOfAProgramThatNotesNoAlerts(t *testing.T) {
	known.Bug(t, "W-24")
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
	f.takeOver(must(sector.Updated(finals[len(finals)-10].Handover(), nil, 0)))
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
	s := must(sector.TakeOver(smallCoast(), 0, milliseconds(90.7), sector.Record{Handover: old.Handover()}))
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
