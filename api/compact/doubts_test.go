package compact

import (
	"slices"
	"testing"

	"coastpic/api"
)

func TestDoubtsAreKeptAndRoundedOutward(t *testing.T) {
	track := api.Track{ID: "A", Flags: api.Dark | api.Unchecked | api.Border, Extent: [3]float64{1600, 0, 1600}, Witnesses: 2, BoundM: 93, PartOf: "B"}
	track.Cov[0], track.Cov[4] = 1744, 1625
	body := AppendUnheard(nil, []string{"s2", "s10"})
	tracksAt := len(body)
	body = AppendDoubts(AppendTrack(body, &track, 0), &track)
	tracks, unheard, err := DoubtedTracks(body)
	if err != nil || len(tracks) != 1 || !slices.Equal(unheard, []string{"s2", "s10"}) {
		t.Fatalf("read %+v and %q: %v", tracks, unheard, err)
	}
	got := tracks[0]
	if got.Flags != track.Flags || got.Witnesses != 2 || got.PartOf != "B" {
		t.Errorf("read %+v", got)
	}
	for exactM, roundedM := range map[float64]float64{12: got.Hull.MajorM, 5: got.Hull.MinorM, 93: got.BoundM} {
		if roundedM < exactM || roundedM > 1.01*exactM {
			t.Errorf("%g m became %g m", exactM, roundedM)
		}
	}
	for length := range body {
		if _, _, err := DoubtedTracks(body[:length]); err == nil && length != tracksAt {
			t.Errorf("a frame cut at %d bytes was read", length)
		}
	}
}
