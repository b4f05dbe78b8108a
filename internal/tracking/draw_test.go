package tracking

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestATrackThatGetsAFormerIDBackDoesNotListIt(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51},
		Sites:  []coast.Site{{ID: "a", Kind: coast.Radar, Lat: 49.9, Lon: -1, RangeM: 30_000}},
	})
	report := api.Report{Label: "1", Existence: 0.99, State: api.State{Lat: 50, Lon: -1, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}}}
	memory := &Memory{TimeMs: 1_800_000_000_000}
	next := func() Second {
		batch := NewBatch(0, memory.TimeMs+1000, 1)
		batch.Add(KeyOf(report.Label), &report, new(Directory))
		return Second{Sites: layout.Coast.Sites, TimeMs: batch.TimeMs, Batches: []*Batch{batch}}
	}
	for range 10 {
		memory = Close(memory, next()).Memory()
	}
	const other = ID(7)
	remembered := &memory.Tracks[0]
	remembered.addFormer(remembered.ID, memory.TimeMs)
	remembered.addFormer(other, memory.TimeMs)
	tracks := Advance(nil, memory, next()).Tracks()
	if len(tracks) != 1 || tracks[0].ID != remembered.ID.String() || !slices.Equal(tracks[0].Was, []string{other.String()}) {
		t.Errorf("want %v, which was only %v, and got %+v", remembered.ID, other, tracks)
	}
}
