package scene

import (
	"testing"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A vague consensus would merge with its neighbours, so that one site could hide vessels that the others hold.
func TestAHeapOfLabelsDoesNotBlurAConsensus(t *testing.T) {
	var s Scene
	var g Group
	add := func(site int32, sigmaM float64) {
		source := Source{Site: site, Area: sigmaM * sigmaM, Scale: geo.ScaleAt(0)}
		source.Cov.AddRound(sigmaM*sigmaM, 1)
		source.Info.SetInverse(&source.Cov)
		g.Members, s.Sources = append(g.Members, int32(len(s.Sources))), append(s.Sources, source)
	}
	for range 200 {
		add(0, 300)
	}
	for site := range int32(3) {
		add(1+site, 10)
	}
	s.Settle(&g)
	if variance := g.Cov[gaussian.EE]; variance > 10*10 {
		t.Errorf("the consensus has a variance of %.0f m²", variance)
	}
}
