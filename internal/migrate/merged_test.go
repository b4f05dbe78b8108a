package migrate_test

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// c3c00e42 wrote this handover as it stopped. A dinghy with a note had been merged into a boat, and then ended.
// The boat had since been merged into a ship. Only the checkpoint says that a yacht has had another id.
func TestFormerIDsAndMergedVesselsOutlastAHandover(t *testing.T) {
	const dinghy, boat, ship, formerYacht, yacht, secondMerge = "HQHCC55P", "QQAZGNEE", "W2325HRK", "1F4RQ2CP", "WZTQ2X4Y", "BVY5A57QBG3JGCBWVA4RIXZKLL"
	const stoppedMs = 1_799_413_992_000
	solent := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1.7, South: 50.5, East: -0.8, North: 51},
		Sites:  []coast.Site{{ID: "radar-017", Kind: coast.Radar, Lat: 50.77, Lon: -1.3, RangeM: 30_000}},
	})
	type vessel struct {
		ID  string
		Was []string
	}
	var saved struct{ Watch struct{ Vessels []vessel } }
	saved.Watch.Vessels = []vessel{{ship, []string{dinghy, boat}}, {yacht, []string{formerYacht}}}
	var checkpoint bytes.Buffer
	must(0, gob.NewEncoder(&checkpoint).Encode(saved))

	s, reports := newStage("testdata/merged"), []api.Report{reportAt("B", -1.25), reportAt("S", -1.25), reportAt("Y", -1.25)}
	reports[0].Lat, reports[1].Lat, reports[2].Lat = 50.705, 50.71, 50.755
	for nowMs := int64(stoppedMs - 30_000); nowMs <= stoppedMs+30_000; nowMs += 1000 {
		s.log(nowMs+50, sector.Record{Scan: &api.Scan{Site: "radar-017", TimeMs: nowMs, Tracks: reports}})
		if nowMs == stoppedMs+15_000 {
			s.log(nowMs+60, sector.Record{Act: &api.Act{ID: "undo", Kind: api.Undo, By: "jo", Operation: api.Operation{Undoes: secondMerge}}})
		}
	}
	state, got := must(sector.Open(solent, 0, s.convert(checkpoint.Bytes()).Snapshot)), map[int64]string{}
	for _, entry := range s.entries {
		for _, cut := range state.Apply(entry.StampMs, entry.Record).Cuts {
			if !cut.Watched() {
				continue
			}
			watch, _ := cut.Watch()
			var meant []string
			for _, id := range []string{dinghy, boat, formerYacht} {
				found, _ := watch.Identify(id)
				meant = append(meant, found.ID)
			}
			got[cut.TimeMs-stoppedMs] = fmt.Sprint(idsOf(cut), meant, watch.Notes(alerts.Now)[0].Track)
		}
	}
	merged := fmt.Sprint([]string{ship, yacht}, []string{ship, ship, yacht}, ship)
	parted := fmt.Sprint([]string{boat, ship, yacht}, []string{boat, boat, yacht}, boat)
	for afterMs, want := range map[int64]string{1000: merged, 14_000: merged, 29_000: parted} {
		if got[afterMs] != want {
			t.Errorf("after %d ms the tracks, the former ids' vessels and the note's are %s, want %s", afterMs, got[afterMs], want)
		}
	}
}
