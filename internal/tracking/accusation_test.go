package tracking_test

import (
	"slices"
	"testing"

	"coastpic/internal/coast"
)

// Site a errs by just what it claims, where the others are cautious. A camera passes its tracks on, so both seem to be relays.
func TestAnExactSiteThatIsRelayedIsNeitherInflatedNorAccused(t *testing.T) {
	s := newSurvey(t, 150)
	s.sites[s.number("copy")].Kind = coast.Camera
	s.run(60, func() {
		seen := slices.Clone(s.fleet)
		s.scan("a", func(k int, v *ship) { seen[k] = *v })
		s.scan("copy", func(k int, v *ship) { *v = seen[k] })
		for _, site := range []string{"b", "c"} {
			s.scan(site, func(_ int, v *ship) { v.sigma = 12 })
		}
		if s.nowS > finalLagS+1 {
			s.wantTrusted("a", "copy")
		}
	})
}

// Site a's speeds are out, so its tracks slip. Its places are as good as it claims.
func TestASiteThatOtherSensorsBearOutIsNotAccusedOfItsSlips(t *testing.T) {
	for _, others := range [][]string{nil, {"b", "c"}} {
		s := newSurvey(t, 40)
		s.sites[0].Lon += 0.1 // radars on one mast are no witnesses of each other
		s.run(60, func() {
			s.scan("a", func(_ int, v *ship) { v.ve, v.e = v.ve+2, v.e-2*float64(s.nowS) })
			for _, site := range others {
				s.scan(site, func(_ int, v *ship) { v.sigmaMps = 3 })
			}
		})
		if got := s.audit("a"); got.Suspect != (others == nil) {
			t.Errorf("beside %v: %+v", others, got)
		}
	}
}
