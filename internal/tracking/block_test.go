package tracking

import (
	"runtime"
	"strconv"
	"testing"
	"weak"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestATrackThatAScanLeavesOutKeepsNoOldBlockAlive(t *testing.T) {
	const tracks, scans = 8, 4
	second := func(timeMs int64, tracks int) Second {
		batch := NewBatch(0, timeMs, tracks)
		for k := range tracks {
			state := api.State{Lat: 50 + float64(k)/100, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
			batch.Add(KeyOf(strconv.Itoa(k)), &api.Report{Label: strconv.Itoa(k), State: state, Existence: 1}, new(Directory))
		}
		return Second{TimeMs: timeMs, Sites: []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50}}, Batches: []*Batch{batch}}
	}
	var memory *Memory
	for scan := range int64(scans) {
		memory = Close(memory, second((1+scan)*secondMs, tracks)).Memory()
	}
	left := memory.sites[0].strands[tracks-1]
	if left.storage != inSampleBlock {
		t.Fatal("the site's sample is in no block")
	}
	oldBlock, before := weak.Make(left.history), *left.history

	// The rules would copy the history in any case, unless its vessel rests. So only the stitch runs.
	now := &moment{Second: second((1+scans)*secondMs, tracks-1), closedMs: (1 + scans) * secondMs, known: memory.known}
	sites := stitch(memory.sites, memory, memory, newGlance(memory, now), now)
	runtime.GC()
	if oldBlock.Value() != nil {
		t.Error("the last scan's block is still alive")
	}
	if *sites[0].strands[tracks-1].history != before {
		t.Error("the history has changed")
	}
}
