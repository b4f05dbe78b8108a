package associate

import (
	"testing"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// crowdOf returns a group for each pair of echoes, given in metres east. The first of each is from a slightly sharper radar.
func crowdOf(pairs ...[2]float64) *scene.Scene {
	s := &scene.Scene{Sites: make([]scene.Site, 2), Groups: make([]scene.Group, len(pairs))}
	for g, pair := range pairs {
		for site, sigmaM := range [...]float64{10, 11} {
			source := scene.Source{Site: int32(site), Group: int32(g), InCrowd: true, Area: sigmaM * sigmaM, Scale: geo.ScaleAt(0)}
			source.Move(gaussian.Vector{E: pair[site]}, source.Scale)
			source.Cov.AddRound(sigmaM*sigmaM, 1)
			source.Info.SetInverse(&source.Cov)
			s.Groups[g].Members, s.Sources = append(s.Groups[g].Members, int32(len(s.Sources))), append(s.Sources, source)
		}
		s.Settle(&s.Groups[g])
	}
	s.Index()
	return s
}

func everyGroup(int32) bool { return true }

func TestNeighboursWhoseEchoesMayBeCrossedRestOnOneSite(t *testing.T) {
	s := crowdOf([2]float64{0, 4}, [2]float64{10, 6}, [2]float64{200, 204})
	DiscountOverlaps(s, everyGroup)
	for i, discounted := range []bool{false, true, false, true, false, false} {
		if got := s.Sources[i].Discount; discounted && got < 0.5 || !discounted && got != 0 {
			t.Errorf("source %d gives up %.2f of its share", i, got)
		}
	}
}

func TestAnEchoThatMayBeABroadcastingNeighboursGivesWayUnlessThatIsHidden(t *testing.T) {
	for _, shown := range []bool{true, false} {
		s := crowdOf([2]float64{0, 0}, [2]float64{10, 40})
		s.Groups[0].MMSI = 235000001
		DiscountOverlaps(s, func(g int32) bool { return g != 0 || shown })
		if near, far := s.Sources[2].Discount, s.Sources[3].Discount; near > 0.5 != shown || far != 0 {
			t.Errorf("shown %t: the nearer echo gives up %.2f of its share, and the further %.2f", shown, near, far)
		}
	}
}
