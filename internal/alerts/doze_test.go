package alerts

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
	"coastpic/internal/identity"
)

// slowSea has ships that one feed reports every half minute. With a report, one may get into any trouble.
type slowSea struct {
	random *rand.Rand
	tracks []api.Track
	nowMs  int64
}

func newSlowSea(seed uint64) *slowSea {
	s := &slowSea{random: rand.New(rand.NewPCG(seed, 7)), nowMs: startMs}
	for i := range 120 {
		at := origin.Moved(plane.Vector{East: 12_000 * (s.random.Float64() - 0.5), North: 12_000 * (s.random.Float64() - 0.5)})
		t := api.Track{ID: fmt.Sprintf("%03d", i), MMSI: 235_000_000 + uint32(i), Existence: 0.99, Status: api.Some[uint8](plane.StatusAtAnchor)}
		t.State = api.State{Lat: at.Lat, Lon: at.Lon, Cov: [10]float64{0: 25, 4: 25, 7: 0.01, 9: 0.01}}
		if i%2 == 0 {
			t.Ve, t.Vn, t.Status = 6*s.random.NormFloat64(), 6*s.random.NormFloat64(), api.Some[uint8](0)
		}
		s.tracks = append(s.tracks, t)
	}
	return s
}

func (s *slowSea) next() Second {
	s.nowMs += 1000
	feed := Site{Site: coast.Site{ID: "feed", Kind: coast.AIS, Lat: origin.Lat, Lon: origin.Lon, RangeM: 1e6}, HeardMs: s.nowMs}
	second := Second{TimeMs: s.nowMs, Sites: []Site{feed}, Zones: []api.Zone{square("z", 2000)}}
	s.tracks = slices.Clone(s.tracks)
	for i := range s.tracks {
		t := &s.tracks[i]
		at := plane.PositionOf(&t.State).Moved(plane.VelocityOf(&t.State))
		t.Lat, t.Lon = at.Lat, at.Lon
		if t.SeenMs == 0 || (s.nowMs/1000+int64(i))%30 == 0 {
			t.SeenMs, t.Sources = s.nowMs, []api.Source{{Site: feed.ID, Label: t.ID, TimeMs: s.nowMs, Weight: 1}}
			s.trouble(t, &s.tracks[s.random.IntN(len(s.tracks))])
		}
	}
	if k := s.random.IntN(50 * len(s.tracks)); k < len(s.tracks)-1 { // two tracks merge, with no news of the one that goes on
		second.Events = []identity.Event{{Kind: identity.Joined, ID: s.tracks[k].ID, Other: s.tracks[k+1].ID}}
		s.tracks = slices.Delete(s.tracks, k, k+1)
	}
	second.Tracks = s.tracks
	return second
}

func (s *slowSea) trouble(t, other *api.Track) {
	switch s.random.IntN(120) {
	case 0:
		t.Status = api.Some[uint8](plane.StatusAground)
	case 1: // a leap
		t.Lat += 0.05
	case 2: // a namesake
		t.MMSI, t.Flags, other.Flags = other.MMSI, api.MMSIConflict, api.MMSIConflict
	case 3, 4: // at anchor, it drags
		t.Ve, t.Vn = 0.7, 0
	case 5, 6: // it stops beside another
		at := plane.PositionOf(&other.State).Moved(plane.Vector{East: 30, North: 0})
		t.Lat, t.Lon, t.Ve, t.Vn = at.Lat, at.Lon, 0, 0
	}
}

func TestVesselsThatDozeRaiseTheAlertsThatTheyWouldAwake(t *testing.T) {
	t.Parallel()
	kinds, dozed := map[api.AlertKind]bool{}, 0
	for seed := range uint64(4) {
		sea, dozing, awake := newSlowSea(seed), new(Memory), new(Memory)
		for range 600 {
			second, before, vessels := sea.next(), dozing, vesselsOf(dozing)
			var got, want []api.Alert
			dozing, got = dozing.Advance(second)
			awake, want = awake.Advance(second)
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, after %d s: %s", seed, (second.TimeMs-startMs)/1000, cmp.Diff(want, got))
			}
			if !reflect.DeepEqual(vesselsOf(before), vessels) {
				t.Fatalf("seed %d: a step has changed the vessels of the one before", seed)
			}
			for i, v := range awake.Vessels {
				v.Doze = fleet.Doze{}
				if slices.Contains(before.Vessels, dozing.Vessels[i]) {
					dozed++
				}
			}
			for _, a := range got {
				kinds[a.Kind] = true
			}
		}
	}
	if len(kinds) < 6 || dozed < 4*600*120/3 {
		t.Errorf("the seas raised only %v, and vessels dozed in %d steps", kinds, dozed)
	}
}
