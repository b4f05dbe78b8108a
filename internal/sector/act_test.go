package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

func TestAnActTakesEffectOnceAndNeverInAFinalSecond(t *testing.T) {
	s := sector.New(halvedCoast(), 0)
	asking := func(id string, second float64) sector.Record {
		record := putSite(id, newcomer)
		record.Act.EffectMs = milliseconds(second)
		return record
	}
	for _, step := range []struct {
		what    string
		record  sector.Record
		verdict api.Verdict
		effectS float64
	}{
		{"a new site counts for every open second", putSite("1", newcomer), api.Accepted, 90},
		{"a change counts from the next second", putSite("2", newcomer), api.Accepted, 101},
		{"a repeat", asking("2", 200), api.Duplicate, 101},
		{"an open second", asking("3", 94.5), api.Accepted, 95},
		{"a final second", asking("4", 20), api.Accepted, 90},
		{"no id", putSite("", newcomer), api.Invalid, 0},
		{"a wrong site", putSite("5", api.Site{ID: "x", Kind: "sonar"}), api.Invalid, 0},
		{"an unknown kind", sector.Record{Act: &api.Act{ID: "6", Kind: "dance"}}, api.Invalid, 0},
	} {
		got := s.Apply(milliseconds(100.2), step.record).Receipt
		if got.Verdict != step.verdict || got.Verdict != api.Invalid && got.EffectMs != milliseconds(step.effectS) {
			t.Errorf("%s: %+v", step.what, got)
		}
	}
}

func TestAnAddedSiteCountsAndRenamesNothing(t *testing.T) {
	ids, sources := map[string]bool{}, map[int64]int{}
	for _, cut := range replay(sector.New(halvedCoast(), 0), eventfulLog(), 0) {
		if !cut.Final || cut.TimeMs > milliseconds(39) {
			continue
		}
		for _, tile := range cut.Tiles {
			for _, track := range tile.Tracks() {
				ids[track.ID] = true
				if slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Site == newcomer.ID }) {
					sources[cut.TimeMs]++
				}
			}
		}
	}
	if before, after := sources[milliseconds(14)], sources[milliseconds(17)]; len(ids) != 4 || before != 0 || after != 4 {
		t.Errorf("4 vessels had %d ids; the site was a source of %d before it was added, and of %d after", len(ids), before, after)
	}
}

// A client numbers its requests from 1, and begins again when it is restarted.
func TestNoActStopsTheAlerts(t *testing.T) {
	const firstRun, secondRun = 4600, 4096
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if site == "far-ais" {
			return distantBeacons(second, 0, firstRun+secondRun)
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
