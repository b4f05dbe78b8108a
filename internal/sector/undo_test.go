package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
)

// A zone and a note are old, as most are, and operators have since done 4,100 other things.
func TestAnUndoBringsBackWhatWasThere(t *testing.T) {
	moved := boxZone("range", 0, 0, 500, 500)
	for name, mistake := range map[string]func(*duty) string{
		"a zone is removed": func(f *duty) string { return f.act(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "range"}}) },
		"a zone is changed": func(f *duty) string { return f.act(api.PutZone, api.Operation{Zone: moved}) },
		"a note is written over": func(f *duty) string {
			return f.act(api.PutNote, api.Operation{Text: "oops", Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1"))}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDuty(t)
			f.reports = func(site string, second int) []api.Report {
				if isRadar(site) {
					return parseReports(second, "1,n=-2000")
				}
				return nil
			}
			f.run(20)
			f.act(api.PutZone, api.Operation{Zone: boxZone("range", 0, 0, 1000, 1000)})
			f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1"))}})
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

// One zone is removed to make room for another, and then the removal is undone. The sector may refuse that.
func TestAnUndoPushesNoConfirmedZoneOutOfForce(t *testing.T) {
	f := newDuty(t)
	f.reports = func(string, int) []api.Report { return nil }
	f.run(2)
	for k := range coast.MostZones {
		f.act(api.PutZone, api.Operation{Zone: boxZone(fmt.Sprint("old ", k), 0, 0, 100, 100)})
	}
	removal := f.act(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "old 0"}})
	f.act(api.PutZone, api.Operation{Zone: boxZone("firing range", 0, 0, 100, 100)})
	f.run(2)
	f.offer(api.Act{ID: "undo", Kind: api.Undo, Operation: api.Operation{Undoes: removal}})
	f.run(2)
	if zones := f.watch().Zones(alerts.Now); !slices.ContainsFunc(zones, func(z api.Zone) bool { return z.ID == "firing range" }) {
		t.Errorf("nobody removed the firing range, and it is not among the %d zones", len(zones))
	}
}
