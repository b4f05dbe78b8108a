package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

// dutyWithRuling has an operator merge two tracks, or split one, and returns how many tracks that leaves. No label ever changes.
func dutyWithRuling(t *testing.T, kind api.ActKind) (f *duty, tracks int) {
	f = newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case !dutyRadar(site):
			return nil
		case kind == api.Merge:
			return dutyReports(second, "1,ve=5", "2,e=-300,ve=5")
		}
		return dutyReports(second, "1,ve=5")
	}
	f.run(20)
	sides, tracks := []api.Sighting{dutySighting(f.trackOf("a", "1"), "a"), dutySighting(f.trackOf("a", "1"), "b", "c")}, 2
	if kind == api.Merge {
		sides, tracks = []api.Sighting{dutySighting(f.trackOf("a", "1")), dutySighting(f.trackOf("a", "2"))}, 1
	}
	f.act(kind, api.Operation{Tracks: sides})
	if f.run(30); len(f.live.LiveTracks()) != tracks {
		t.Fatalf("the %s leaves %d tracks", kind, len(f.live.LiveTracks()))
	}
	return f, tracks
}

func TestAMergeOrSplitHoldsWhileTheSitesKeepTheirLabels(t *testing.T) {
	silence := func(seconds int) func(*duty) {
		return func(f *duty) {
			f.silent = map[string]bool{"a": true, "b": true, "c": true}
			f.run(seconds)
			f.silent = nil
		}
	}
	outage := func(seconds int) func(*duty) { return func(f *duty) { f.second += seconds } }
	for name, event := range map[string]func(*duty){
		"nothing":           func(*duty) {},
		"an upgrade":        (*duty).upgrade,
		"a skip":            func(f *duty) { f.act(api.Skip, api.Operation{}) },
		"a hurry":           func(f *duty) { f.hurried = true; f.run(20); f.hurried = false },
		"an outage of 5 s":  outage(5),
		"an outage of 20 s": outage(20),
		"an outage of 60 s": outage(60),
		"a silence of 20 s": silence(20),
	} {
		for _, kind := range []api.ActKind{api.Merge, api.Split} {
			t.Run(fmt.Sprint(kind, " and ", name), func(t *testing.T) {
				f, want := dutyWithRuling(t, kind)
				event(f)
				f.run(40)
				if live, final := len(f.live.LiveTracks()), len(f.final.LiveTracks()); live != want || final != want {
					t.Errorf("the %s made %d tracks, and now there are %d, and %d in the final", kind, want, live, final)
				}
			})
		}
	}
}

// "Split…" is offered on the merged track's card, and is the natural cure for a wrong merge.
func TestASplitPartsWhatWasMerged(t *testing.T) {
	f, _ := dutyWithRuling(t, api.Merge)
	var sides [2]api.Sighting
	for _, report := range dutySighting(f.trackOf("a", "1")).Reports {
		side := &sides[int(number(report.Label))-1]
		side.Reports = append(side.Reports, report)
	}
	f.act(api.Split, api.Operation{Tracks: sides[:]})
	if f.run(40); len(f.live.LiveTracks()) != 2 {
		t.Errorf("two vessels 300 m apart were merged and then split, and 40 s later are %d track", len(f.live.LiveTracks()))
	}
}

func TestASecondSplitKeepsTheFirst(t *testing.T) {
	f, _ := dutyWithRuling(t, api.Split)
	rest := f.trackOf("b", "1")
	f.act(api.Split, api.Operation{Tracks: []api.Sighting{dutySighting(rest, "b"), dutySighting(rest, "c")}})
	if f.run(40); len(f.live.LiveTracks()) != 3 {
		t.Errorf("a was split from b and c, and then b from c, which leaves %d tracks", len(f.live.LiveTracks()))
	}
}

// A zone and a note are old, as most are, and operators have since done 4,100 other things.
func TestAnUndoBringsBackWhatWasThere(t *testing.T) {
	moved := dutyBox("range", 0, 0, 500, 500)
	for name, mistake := range map[string]func(*duty) string{
		"a zone is removed": func(f *duty) string { return f.act(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "range"}}) },
		"a zone is changed": func(f *duty) string { return f.act(api.PutZone, api.Operation{Zone: moved}) },
		"a note is written over": func(f *duty) string {
			return f.act(api.PutNote, api.Operation{Text: "oops", Tracks: []api.Sighting{dutySighting(f.trackOf("a", "1"))}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDuty(t)
			f.reports = func(site string, second int) []api.Report {
				if dutyRadar(site) {
					return dutyReports(second, "1,n=-2000")
				}
				return nil
			}
			f.run(20)
			f.act(api.PutZone, api.Operation{Zone: dutyBox("range", 0, 0, 1000, 1000)})
			f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: []api.Sighting{dutySighting(f.trackOf("a", "1"))}})
			f.run(1)
			for k := range 4100 {
				f.act(api.Acknowledge, api.Operation{Alert: fmt.Sprint("an alert that has left the book ", k)})
			}
			f.run(1)
			standing := func() string { return asJSON([]any{f.watch().Zones(alerts.Now), f.watch().Notes(alerts.Now)}) }
			want, id := standing(), mistake(f)
			f.run(1)
			f.act(api.Undo, api.Operation{Undoes: id})
			if f.run(1); standing() != want {
				t.Errorf("one second later it is undone, and the zones and notes are\n%s\nin place of\n%s", standing(), want)
			}
		})
	}
}

// Two vessels 20 km apart broadcast one MMSI. The one with the note passes behind an island.
func TestANoteStaysWithItsVesselAndNotItsNamesake(t *testing.T) {
	f, hidden := newDuty(t), false
	f.reports = func(site string, second int) []api.Report {
		texts := []string{"namesake,e=10000,ve=3", "noted,e=-10000,ve=-4"}
		if hidden {
			texts = texts[:1]
		}
		for i := range texts {
			if site == "ais" {
				texts[i] += ",mmsi=123456789"
			}
		}
		if site == "far-ais" {
			return nil
		}
		return dutyReports(second, texts...)
	}
	f.run(30)
	noted := f.trackOf("a", "noted")
	f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: []api.Sighting{dutySighting(noted)}})
	f.run(10)
	hidden = true
	f.run(15)
	hidden = false
	f.run(60)
	back, namesake := f.trackOf("a", "noted").ID, f.trackOf("a", "namesake").ID
	_, found := f.watch().NoteOn(noted.ID, alerts.Now)
	if notes := f.watch().Notes(alerts.Now); notes[0].Track != back || !found {
		t.Errorf("the note was written on %s, which is now %s. It is on %s, and the namesake is %s. Found by its first id: %v", noted.ID, back, notes[0].Track, namesake, found)
	}
}

// A client numbers its requests from 1, and begins again when it is restarted.
func TestNoActStopsTheAlerts(t *testing.T) {
	const firstRun, secondRun = 4600, 4096
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if site == "far-ais" {
			return dutyBeacons(second, 0, firstRun+secondRun)
		}
		return nil
	}
	f.run(3)
	all := f.alerts(api.AlertDistress)
	for _, run := range [][]api.Alert{all[:firstRun], all[firstRun:]} {
		for k, alert := range run {
			f.offer(api.Act{ID: fmt.Sprint(k + 1), Kind: api.Acknowledge, By: "script", Operation: api.Operation{Alert: alert.ID}})
		}
		f.run(2)
	}
	if err := f.live.Err(); err != nil {
		t.Errorf("the watch has stopped: %v", err)
		f.act(api.Skip, api.Operation{})
		if f.run(3); f.live.Err() != nil {
			t.Errorf("after a skip: %v", f.live.Err())
		}
	}
}

func TestUndoingAMergeGivesEachVesselItsOwnNoteBack(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if dutyRadar(site) {
			return dutyReports(second, "1,ve=5", "2,e=-300,ve=5")
		}
		return nil
	}
	f.run(30)
	sides := []api.Sighting{dutySighting(f.trackOf("a", "1")), dutySighting(f.trackOf("a", "2"))}
	f.act(api.PutNote, api.Operation{Text: "cleared by customs", Tracks: sides[:1]})
	f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: sides[1:]})
	f.run(2)
	want, merge := asJSON(f.watch().Notes(alerts.Now)), f.act(api.Merge, api.Operation{Tracks: sides})
	f.run(5)
	f.act(api.Undo, api.Operation{Undoes: merge})
	if f.run(70); asJSON(f.watch().Notes(alerts.Now)) != want {
		t.Errorf("the tracks are %v again, and the notes are\n%s\nin place of\n%s", idsOf(f.live), asJSON(f.watch().Notes(alerts.Now)), want)
	}
}

// The desk logs a merge in every sector, since the vessel may sail there.
func TestAMergeHoldsAcrossABorder(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	sail := func(fromS, untilS int) (shown int) {
		for tenth := 10 * fromS; tenth < 10*untilS; tenth++ {
			nowMs := milliseconds(float64(tenth) / 10)
			if p.tick(nowMs); tenth%10 == 0 {
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: dutyReports(tenth/10, "1,e=-3000,ve=15", "2,e=-3200,ve=15")}})
			}
		}
		for _, cuts := range p.cuts {
			shown += len(cutAt(cuts, float64(untilS-1), 0).LiveTracks())
		}
		return shown
	}
	sail(0, 20)
	side := func(label string) api.Sighting {
		return api.Sighting{Reports: []api.ReportID{{Site: "a", Label: label, TimeMs: milliseconds(19)}}}
	}
	for index := range p.sectors {
		p.apply(index, milliseconds(20), sector.Record{Act: &api.Act{ID: "merge", Kind: api.Merge, Operation: api.Operation{Tracks: []api.Sighting{side("1"), side("2")}}}})
	}
	if before, after := sail(20, 100), sail(100, 290); before != 1 || after != 1 {
		t.Errorf("the merged vessel is %d track before the border, and %d beyond it", before, after)
	}
}

func TestASkipSetsAsideOnlyTheActsThatPanic(t *testing.T) {
	sector.PanicAtAct(t, "poison")
	f := newDuty(t)
	f.reports = func(string, int) []api.Report { return nil }
	for k, text := range []string{"one", "poison", "two", "poison", "three"} {
		f.run(2)
		f.act(api.PutNote, api.Operation{Text: text, Tracks: []api.Sighting{{ID: fmt.Sprint(k)}}})
	}
	if f.run(2); f.live.Err() == nil {
		t.Fatal("nothing has panicked")
	}
	f.act(api.Skip, api.Operation{})
	f.run(2)
	for _, act := range f.watch().Acts() {
		if _, stands := f.watch().NoteOn(act.Tracks[0].ID, alerts.Now); stands == (act.Text == "poison") || stands != (act.SetAside == "") {
			t.Errorf("the act %s stands: %v", asJSON(act), stands)
		}
	}
	if acts := f.watch().Acts(); len(acts) != 5 {
		t.Errorf("the acts are %s", asJSON(acts))
	}
}
