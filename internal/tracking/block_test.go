package tracking

import (
	"runtime"
	"strconv"
	"testing"
	"weak"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/rest"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/stitch"
)

func TestATrackThatAScanLeavesOutKeepsNoOldBlockAlive(t *testing.T) {
	const tracks, scans = 8, 4
	second := func(timeMs int64, tracks int) Second {
		batch := scan.NewBatch(0, timeMs, tracks)
		for k := range tracks {
			state := api.State{Lat: 50 + float64(k)/100, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
			batch.Add(scan.KeyOf(strconv.Itoa(k)), &api.Report{Label: strconv.Itoa(k), State: state, Existence: 1}, new(ParticularsPool))
		}
		return Second{TimeMs: timeMs, Sites: []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50}}, Batches: []*Batch{batch}}
	}
	var memory *Memory
	for number := range int64(scans) {
		memory = Close(memory, second((1+number)*scan.SecondMs, tracks)).Memory()
	}
	left := memory.Sites[0].Tracks[tracks-1]
	if left.Storage != local.InBlock {
		t.Fatal("the scan's histories are in no block")
	}
	oldBlock, before := weak.Make(left.History), *left.History

	// The rules would copy the history in any case, unless its vessel rests. So only the stitch runs.
	now := &state.Moment{Second: second((1+scans)*scan.SecondMs, tracks-1), ClosedMs: (1 + scans) * scan.SecondMs, Knowledge: memory.Knowledge}
	sites := stitch.Reports(memory.Sites, memory, memory, rest.NewGlance(memory, now), now)
	runtime.GC()
	if oldBlock.Value() != nil {
		t.Error("the last scan's block is still alive")
	}
	if *sites[0].Tracks[tracks-1].History != before {
		t.Error("the history has changed")
	}
}
