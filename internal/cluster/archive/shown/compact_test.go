package shown

import (
	"bytes"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/known"
)

// A node makes a version's compact frame from the stored tracks once its window lacks that version.
func TestAStoredTrackHasTheCompactFormThatConsolesGot(t *testing.T) {
	known.Bug(t, "P-710")
	const timeMs = 1_800_000_000_000
	live := api.Track{
		ID: "A", State: api.State{Lat: 50.5, Lon: -1.2, Ve: 4, Cov: [10]float64{0: 4760, 4: 309, 7: 1, 9: 1}}, Existence: 1, SeenMs: timeMs - 1000,
	}
	stored := new(Rounder).Round(Moment{TimeMs: timeMs}, [][]api.Track{{live}}).Tracks(func(_, _ float64) bool { return true })[0]
	if got, want := compact.AppendTrack(nil, &stored, timeMs), compact.AppendTrack(nil, &live, timeMs); !bytes.Equal(got, want) {
		t.Errorf("from history it is\n%x, and live it was\n%x", got, want)
	}
}
