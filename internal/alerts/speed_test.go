package alerts

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/detect"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
)

// anchoredFleet is so many ships, two kilometres apart, of which one feed reports each every three minutes.
type anchoredFleet struct{ second Second }

func newAnchoredFleet(ships int) *anchoredFleet {
	random, feed := rand.New(rand.NewPCG(1, 2)), coast.Site{ID: "feed", Kind: coast.AIS, Lat: 30, RangeM: 4e6}
	f := &anchoredFleet{Second{TimeMs: startMs, Sites: []Site{{Site: feed}}}}
	for i, place := range random.Perm(ships) {
		f.second.Tracks = append(f.second.Tracks, api.Track{
			ID: fmt.Sprintf("%08d", i), MMSI: 235_000_000 + uint32(place), Existence: 0.99, Status: api.Some[uint8](plane.StatusAtAnchor),
			State:       api.State{Lat: 30 + float64(place%100)/50, Lon: float64(place/100) / 50, Cov: [10]float64{0: 25, 4: 25, 7: 0.01, 9: 0.01}},
			Particulars: &api.Particulars{LengthM: 100}, SeenMs: startMs, Sources: []api.Source{{Site: feed.ID, TimeMs: startMs, Weight: 1}},
		})
	}
	return f
}

// next shares its tracks with the seconds before.
func (f *anchoredFleet) next() Second {
	const everyS = 180
	s := &f.second
	s.TimeMs += 1000
	s.Sites[0].HeardMs = s.TimeMs
	for i := int(s.TimeMs / 1000 % everyS); i < len(s.Tracks); i += everyS {
		s.Tracks[i].SeenMs, s.Tracks[i].Sources[0].TimeMs = s.TimeMs, s.TimeMs
	}
	return *s
}

func TestAQuietShipIsCopiedOnlyInItsTurnOrOnItsNews(t *testing.T) {
	const ships = 3000
	f, memory, copied := newAnchoredFleet(ships), new(Memory), 0
	for second := range 3 * detect.DozeS {
		before := memory
		memory, _ = memory.Advance(f.next())
		for i := 0; i < ships && second >= 2*detect.DozeS; i++ {
			if memory.Vessels[i] != before.Vessels[i] {
				copied++
			}
		}
	}
	if copied < ships || copied > ships*11/10 {
		t.Errorf("in one round of turns, %d ships were copied %d times", ships, copied)
	}
}

func BenchmarkAnAnchoredFleet(b *testing.B) {
	const ships = 200_000
	f, memory := newAnchoredFleet(ships), new(Memory)
	for range 2 * detect.DozeS {
		memory, _ = memory.Advance(f.next())
	}
	b.ReportAllocs()
	for b.Loop() {
		memory, _ = memory.Advance(f.next())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/ships, "ns/ship")
}
