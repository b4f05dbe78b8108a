package promises

import "testing"

// The demo's SOUTHERN DAWN is last heard in second 16. Its fix is reckoned on past a neighbour whose echoes a slipped radar displaces.
func TestASunkVesselDoesNotTakeItsNeighboursEcho(t *testing.T) {
	const sunkByS, endS = 25, 75
	o, seconds := runOutage(t, "demo", 1, 0, 0, endS), 0
	for second := range int64(endS) {
		for _, track := range o.tracks[false][second] {
			if track.Particulars == nil || track.Particulars.Name != "SOUTHERN DAWN" {
				continue
			}
			if seconds++; track.SeenMs > o.startMs+1000*sunkByS {
				t.Fatalf("in second %d it rests on %+v", second, track.Sources)
			}
		}
	}
	if seconds < endS-10 {
		t.Errorf("it is shown for only %d s, so this run tests nothing", seconds)
	}
}
