package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// The west skips while a live step is held behind a final that waits for the east, and its log then stops.
// That step once came to wait for itself, so without the fix this test never ends.
func TestASkipBehindAWaitingFinalLeavesItsLiveStepAFinalToRestOn(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.outages = []stall{{1, 19.4, 100}}
	p.sail(0, 21)
	p.apply(0, milliseconds(21.2), sector.Record{Act: &api.Act{ID: "1", Kind: api.Skip}})
	p.sail(25, 28)
	for _, second := range []float64{21, 27} {
		if len(cutAt(p.cuts[0], second, 0).Tiles[0].Tracks()) == 0 {
			t.Errorf("second %v has no tracks", second)
		}
	}
}

func TestTwoSkipsWhileFinalsWaitDoNotEmptyTheLivePicture(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.outages = []stall{{1, 19.4, 100}}
	p.sail(0, 21)
	p.sail(25, 28)
	p.apply(0, milliseconds(28.2), sector.Record{Act: &api.Act{ID: "1", Kind: api.Skip}})
	p.apply(0, milliseconds(29.2), sector.Record{Act: &api.Act{ID: "2", Kind: api.Skip}})
	p.apply(0, milliseconds(30.2), sector.Record{})
	if tracks := cutAt(p.cuts[0], 30, 0).Tiles[0].Tracks(); len(tracks) == 0 || tracks[0].SeenMs < milliseconds(25) {
		t.Errorf("the tracks are %+v", tracks)
	}
}
