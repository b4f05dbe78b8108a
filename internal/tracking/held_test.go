package tracking_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

// K-12. Three radars lose each boat beside its neighbour for a minute, and the fourth goes on getting its echoes.
func TestABoatThatWasShownStaysWhileOneRadarHoldsIt(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct {
		apartM, speedMps, holdersSigmaM float64
		neighbourSends                  bool
	}{{30, 0, 5, true}, {20, 0, 5, true}, {30, 0, 5, false}, {30, 4, 5, true}, {30, 4, 5, false}, {40, 0, 15, true}, {50, 4, 15, false}, {70, 0, 30, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newWaters(t, uint64(seed))
			var neighbours, boats []*boat
			for k := range 12 {
				e, n := 1200*(float64(k%4)-1.5), 1200*float64(k/4)
				neighbours, boats = append(neighbours, w.launch(e, n, c.speedMps, 0)), append(boats, w.launch(e, n-c.apartM, c.speedMps, 0))
				neighbours[k].sending(mmsi1+uint32(k), 12)
			}
			holder := w.radar(0, w.boats...)
			holder.sigmaM, holder.noise, holder.everyS = c.holdersSigmaM, 0.02, 1
			seenByAll := slices.Clone(w.boats)
			for k := range 3 {
				other := &sensor{sigmaM: 10, noise: 0.02, everyS: 1, tracks: map[*boat]filter{}}
				w.site(coast.Radar, 4000*float64(k-1), 6000, func() []api.Report { return w.look(other, seenByAll) })
			}
			if c.neighbourSends {
				w.receiver(2, neighbours...)
			}
			w.sail(100)
			seenByAll = neighbours
			w.want("a track", 60, 0, boats, func(b *boat) bool {
				return slices.ContainsFunc(w.tracks, func(track api.Track) bool {
					return !slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Label != b.label })
				})
			})
		})
	}
}
