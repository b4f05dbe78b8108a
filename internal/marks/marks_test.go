package marks

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/identity"
)

func stepOf(second int64, tracks ...api.Track) Step {
	return Step{TimeMs: 1000 * second, Tracks: tracks, Joins: func() []identity.Event { return nil }}
}

func TestAClassFindsItsVessel(t *testing.T) {
	label := []api.Source{{Site: "radar", Label: "7"}}
	for name, c := range map[string]struct {
		mmsi  uint32
		steps []Step
		want  string
	}{
		"after was has lapsed": {0, []Step{stepOf(2, api.Track{ID: "B", Was: []string{"A"}}), stepOf(99, api.Track{ID: "C", Was: []string{"B"}}), stepOf(999, api.Track{ID: "C"})}, "C"},
		"by its labels":        {0, []Step{stepOf(2, api.Track{ID: "B", Sources: label})}, "B"},
		"not by old labels":    {0, []Step{stepOf(99, api.Track{ID: "B", Sources: label})}, "A"},
		"after weeks at sea":   {7, []Step{stepOf(2e6, api.Track{ID: "B", MMSI: 7})}, "B"},
		"after a swap":         {7, []Step{stepOf(2, api.Track{ID: "A", MMSI: 8}, api.Track{ID: "B", MMSI: 7})}, "B"},
		"not on a namesake":    {7, []Step{stepOf(2, api.Track{ID: "B", MMSI: 7, Flags: api.MMSIConflict})}, "A"},
		// A-1013
		"by an MMSI given after a new id":       {0, []Step{stepOf(2, api.Track{ID: "B", Was: []string{"A"}}), stepOf(3, api.Track{ID: "B", MMSI: 7}), stepOf(999, api.Track{ID: "C", MMSI: 7})}, "C"},
		"not by its host's MMSI":                {0, []Step{stepOf(2, api.Track{ID: "B", MMSI: 7, Was: []string{"A"}}), stepOf(3, api.Track{ID: "B", MMSI: 7}), stepOf(999, api.Track{ID: "C", MMSI: 7})}, "B"},
		"out of a host that began to broadcast": {0, []Step{stepOf(2, api.Track{ID: "B", Was: []string{"A"}}), stepOf(3, api.Track{ID: "B", MMSI: 7}), stepOf(4, api.Track{ID: "A"}, api.Track{ID: "B", MMSI: 7}), stepOf(99, api.Track{ID: "B", MMSI: 7})}, "A"},
		"by an MMSI given later":                {0, []Step{stepOf(2, api.Track{ID: "A", MMSI: 7}), stepOf(999, api.Track{ID: "B", MMSI: 7})}, "B"},
	} {
		seen := api.Sighting{ID: "A", MMSI: c.mmsi, Reports: []api.ReportID{{Site: "radar", Label: "7"}}}
		all := Marks{}.With(api.Act{ID: "1", Kind: api.PutClass, EffectMs: 1000, Operation: api.Operation{Identity: api.Own, Tracks: []api.Sighting{seen}}}, 0)
		var holders Holders
		for _, step := range c.steps {
			holders = holders.After(all.At(step.TimeMs), step)
		}
		if got := holders[0].ID(); got != c.want {
			t.Errorf("%s: it is on %s, want %s", name, got, c.want)
		}
	}
}

func longList(version int64) api.Act {
	list := &api.List{ID: "fleet", Identity: api.Own}
	for k := range uint32(10_000) {
		list.MMSI = append(list.MMSI, uint32(version)+k)
	}
	return api.Act{ID: fmt.Sprint(version), Kind: api.PutList, Order: version, EffectMs: 60_000 * version, Operation: api.Operation{List: list}}
}

func TestAListThatIsWrittenEveryMinuteTakesBoundedRoomAndNoUndoLosesIt(t *testing.T) {
	var all Marks
	var acts []api.Act
	for version := range int64(100) {
		acts = append(acts, longList(version+1))
		all = all.With(acts[version], acts[version].EffectMs-11_000)
	}
	if len(all) != 12 || !slices.EqualFunc(all, Needed(acts), func(a, b Mark) bool { return a.ID == b.ID }) {
		t.Fatalf("a sector keeps %d versions, and the directory %d", len(all), len(Needed(acts)))
	}
	for _, act := range slices.Backward(acts) {
		all = all.With(api.Act{Kind: api.Undo, EffectMs: 7e6, Operation: api.Operation{Undoes: act.ID}}, 0)
	}
	if standing := all.At(Now); len(standing) != 1 || standing[0].ID != "89" {
		t.Errorf("%d lists stand", len(standing))
	}
}

func TestAManualTrackIsReckonedAcrossTheAntimeridianAndGrowsLessSure(t *testing.T) {
	got := reckon(&api.ManualTrack{TimeMs: 1000, Lon: 179.999, SigmaM: 300, Ve: 8}, 201_000)
	if wantLon := 179.999 + 1600/111_319.5 - 360; math.Abs(got.Lon-wantLon) > 1e-6 || got.Cov[0] != 500*500 || got.SeenMs != 1000 {
		t.Errorf("after 200 s it is %+v", got)
	}
}

func BenchmarkOverlayOnTheCoast(b *testing.B) {
	all, step := Marks{}.With(longList(1), 0), stepOf(100)
	for k := range 12_000 {
		step.Tracks = append(step.Tracks, api.Track{ID: fmt.Sprintf("%08d", k), MMSI: uint32(k), Sources: make([]api.Source, 10)})
	}
	for k := range 200 { // half of their vessels are gone
		all = all.With(api.Act{ID: fmt.Sprint("c", k), Kind: api.PutClass, Operation: api.Operation{Identity: api.Suspect, Tracks: []api.Sighting{{ID: fmt.Sprintf("%08d", 120*k)}}}}, 0)
	}
	for b.Loop() {
		all.At(step.TimeMs).Overlay(nil, step).On(step.Tracks, nil)
	}
}
