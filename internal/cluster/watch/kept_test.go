package watch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
)

// A node makes a version's compact frame from history's tracks once its window lacks that version.
func TestAVersionHasOneCompactFormLiveAndFromHistory(t *testing.T) {
	c, random := startCluster(t, nil), rand.New(rand.NewPCG(1, 2))
	tracks := grid(c.layout.Regions[west], 30)
	for i := range tracks {
		track := &tracks[i]
		track.Lat, track.Ve, track.Existence, track.BoundM = track.Lat+random.Float64()/1e3, 20*random.Float64(), random.Float64(), 900*random.Float64()
		track.Cov[0], track.Cov[1], track.Cov[4] = 100+9000*random.Float64(), 90*random.Float64(), 100+9000*random.Float64()
		track.HeadingDeg, track.Extent = api.Some(360*random.Float64()), [3]float64{50 * random.Float64(), 0, 50 * random.Float64()}
	}
	tracks[0].Lon = 180 - 1e-9 // which rounds into the other region
	inWest := func(lat, lon float64) bool { return c.layout.RegionAt(0, lat, lon) == west }
	stored := new(shown.Rounder).Round(shown.Moment{TimeMs: firstMs}, [][]api.Track{shown.Within(tracks, inWest)}).Tracks(inWest)
	frameOf := func(tracks []api.Track, fromHistory bool) []byte {
		cut := &Cut{Tracks: func() []api.Track { return tracks }, Stored: fromHistory}
		frame, err := c.nodes[0].frame(t.Context(), west, &tile{stamp: stamp(versionOf(10, 0)), recalled: fromHistory, cut: cut})
		check(t, err)
		return frame
	}
	if live, later := frameOf(tracks, false), frameOf(stored, true); len(stored) != len(tracks) || !bytes.Equal(live, later) {
		t.Errorf("%d live tracks gave %d bytes, and %d stored ones gave %d others", len(tracks), len(live), len(stored), len(later))
	}
}

func BenchmarkRoundingAsHistoryDoes(b *testing.B) {
	c := startCluster(b, nil)
	tracks, at := grid(c.layout.Regions[west], 110), &tile{stamp: stamp(versionOf(10, 0))}
	for b.Loop() {
		for range c.nodes[0].asKept(west, at, tracks) {
			continue
		}
	}
}
