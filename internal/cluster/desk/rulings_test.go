package desk

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

// Only the west sees the pairs that are merged, so by the east's own lights every ruling is idle.
func TestAMergeTooManyIsRefusedUntilAnotherIsUndoneOrOutOfUse(t *testing.T) {
	t.Parallel()
	const pairs = 5
	gone := -1
	n := newStageNode(t, 1, func(site string, second int) (reports []api.Report) {
		for k := 0; site == "west" && second%5 == 0 && k < 2*pairs; k++ {
			if k/2 != gone {
				reports = append(reports, stillShip(fmt.Sprint(k), uint32(235_000_000+k), 50.4+0.01*float64(k/50), -0.7+0.003*float64(k%50)))
			}
		}
		return reports
	})
	n.run(20)
	ids := map[string]string{}
	for _, track := range n.cuts[0][n.nowMs()].LiveTracks() {
		ids[track.Sources[0].Label] = track.ID
	}
	merge := func(pair int) (status int) {
		n.key = fmt.Sprint("merge-", pair)
		status, _ = n.ask("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[fmt.Sprint(2*pair)], ids[fmt.Sprint(2*pair+1)]))
		return status
	}
	for pair := range pairs - 2 {
		if status := merge(pair); status != http.StatusOK {
			t.Fatalf("merge %d got %d", pair, status)
		}
	}
	for k := range alerts.MostRulings - (pairs - 2) { // the first pair is merged again and again, to fill the rest
		again := n.must("GET /v1/acts", "").Acts[0]
		again.ID, again.EffectMs = fmt.Sprint("again-", k), 0
		for _, s := range n.sectors {
			s.Apply(n.nowMs()+600, sector.Record{Act: &again})
		}
	}
	n.run(1)
	if status := merge(pairs - 2); status != http.StatusBadRequest {
		t.Fatalf("one too many got %d", status)
	}
	n.key = "undo"
	n.must("POST /v1/acts/merge-1/undo", "")
	if status := merge(pairs - 2); status != http.StatusOK {
		t.Fatalf("after an undo it got %d", status)
	}
	gone = 2
	n.run(idleAfterMs/1000 + 20)
	if status := merge(pairs - 1); status != http.StatusOK {
		t.Fatalf("with one pair gone, another got %d", status)
	}
	acts := n.must("GET /v1/acts", "").Acts
	if ended := acts[len(acts)-1].Replaces; !slices.Equal(ended, []string{"merge-2"}) {
		t.Errorf("it ended %v", ended)
	}
	for _, act := range acts[:len(acts)-1] {
		if len(act.Replaces) > 0 {
			t.Errorf("%s had room, and yet ended %v", act.ID, act.Replaces)
		}
	}
	n.run(20)
	if tracks := len(n.cuts[0][n.nowMs()].LiveTracks()); tracks != 5 {
		t.Errorf("three merged pairs and one parted pair are %d tracks", tracks)
	}
}

// The east has no use for any ruling, and the west cannot say that it has had none lately.
func TestNoMergeIsEndedWhileASectorCannotSayThatItIsIdle(t *testing.T) {
	t.Parallel()
	idle := map[string]int64{}
	for k := range alerts.MostRulings {
		idle[fmt.Sprint("merge-", k)] = stageStartMs
	}
	for name, west := range map[string]findings{"an earlier version": {}, "behind": {NowMs: stageStartMs + 1000, RulingsUsedMs: idle}} {
		east := findings{NowMs: stageStartMs + 2*idleAfterMs, RulingsUsedMs: idle}
		x := write{w: httptest.NewRecorder(), before: survey{bySector: []findings{west, east}}}
		if operation, ok := x.ruling(); ok {
			t.Errorf("%s: it ended %v", name, operation.Replaces)
		}
	}
}

// Label 7 is last reported in second 30, and goes to a vessel 5 km away in second 75.
func TestARulingOnALabelThatHasEndedLeavesItsNextVesselAlone(t *testing.T) {
	t.Parallel()
	for _, stale := range []bool{false, true} { // the console may name a report that is no longer among the track's sources
		n := newStageNode(t, 1, func(site string, second int) []api.Report {
			reports := []api.Report{stillShip("8", 0, 50.503, -0.2)}
			switch {
			case site == "east":
				return nil
			case second <= 30:
				return append(reports, stillShip("7", 0, 50.5, -0.2))
			case second >= 75:
				return append(reports, stillShip("7", 0, 50.545, -0.2))
			case stale:
				return append(reports, stillShip("9", 0, 50.5, -0.2))
			}
			return reports
		})
		n.run(29)
		seen := n.cuts[0][n.nowMs()].LiveTracks()
		sides := []api.Sighting{{ID: seen[0].ID}, {ID: seen[1].ID}}
		for k := 0; stale && k < len(sides); k++ {
			source := seen[k].Sources[0]
			sides[k].Reports = []api.ReportID{{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs}}
		}
		n.run(5)
		body, _ := json.Marshal(api.Operation{Tracks: sides})
		n.must("POST /v1/tracks/merge", string(body))
		n.run(70)
		if tracks := n.cuts[0][n.nowMs()].LiveTracks(); len(tracks) != 2 {
			t.Errorf("with stale reports %v, two vessels 5 km apart are %d track", stale, len(tracks))
		}
	}
}

func TestAMergeSaysWhereTheLabelsOfBothItsTracksAre(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(2))
	n.run(20)
	n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, n.trackIn(0, 0), n.trackIn(0, 1)))
	for _, side := range n.must("GET /v1/acts", "").Acts[0].Tracks {
		if len(side.Fixes) != len(side.Reports) || len(side.Reports) == 0 {
			t.Errorf("one side is %+v", side)
		}
	}
}

// The first steps after an outage have lost every vessel, since no report has come yet.
func TestAMergeOrASplitJustAfterAnOutageIsToBeSentAgain(t *testing.T) {
	t.Parallel()
	for _, outageS := range []int{40, 300} {
		n := newStageNode(t, 0, shipsAtBothSites(2))
		n.run(20)
		ids := []string{n.trackIn(0, 0), n.trackIn(0, 1)}
		merge := fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1])
		many := `{"site": "west", "label": "0", "time_ms": 1}`
		for label := range 8 {
			many += fmt.Sprintf(`, {"site": "east", "label": "%d", "time_ms": 1}`, label)
		}
		want := func(status int) {
			t.Helper()
			if got, why := n.ask("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q, "reports": [%s]}, {"id": %q}]}`, ids[0], many, ids[1])); got != status {
				t.Fatalf("in second %d, a merge that names nine sources gets %d %q", n.second, got, why.Error)
			}
			merged, why := n.ask("POST /v1/tracks/merge", merge)
			split, _ := n.ask("POST /v1/tracks/"+ids[0]+"/split", `{"reports": [{"site": "west", "label": "0", "time_ms": 1}]}`)
			if merged != status || split != status {
				t.Fatalf("in second %d, a merge gets %d %q, and a split %d", n.second, merged, why.Error, split)
			}
		}
		n.second, n.silent = n.second+outageS, map[string]bool{"west": true, "east": true}
		n.run(1)
		want(http.StatusServiceUnavailable)
		n.run(35)
		want(http.StatusBadRequest)
		n.silent = nil
		n.run(5)
		n.must("POST /v1/tracks/merge", merge)
	}
}
