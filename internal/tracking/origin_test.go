package tracking_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// filterSigmaM is that of a filter on echoes of 20 m, which expects no manoeuvre.
func filterSigmaM(second float64) float64 { return 40 / math.Sqrt(second+3) }

// Each case changes five ships on exact straight lines, with a sigma of 10 m. The limits leave room for the hulls that are assumed.
func TestPlainTracksStayInThePictureAndAreNotWidened(t *testing.T) {
	cases := map[string]struct {
		widestM float64
		change  func(v *ship, second float64, random *rand.Rand)
	}{
		"sharp claims":           {20, func(v *ship, _ float64, _ *rand.Rand) { v.sigma, v.sigmaMps = 0.5, 0.1 }},
		"claims that are halved": {60, func(v *ship, second float64, _ *rand.Rand) { v.sigma = 10 / min(2, 1+math.Floor(second/100)) }},
		"one fixed, with a speed": {60, func(v *ship, second float64, _ *rand.Rand) {
			if v.label == "0" {
				v.e = -v.ve * second
			}
		}},
		"all fixed, with a speed": {60, func(v *ship, second float64, _ *rand.Rand) { v.e = -v.ve * second }},
		"moved aside": {150, func(v *ship, second float64, _ *rand.Rand) {
			v.n += 2 * max(0, min(10, second-30))
		}},
		"noisy, with exact velocities": {100, func(v *ship, _ float64, random *rand.Rand) {
			v.ve, v.sigma, v.e, v.n = 2, 40, 40*random.NormFloat64(), v.n+40*random.NormFloat64()
		}},
		"a filter that never settles": {25, func(v *ship, second float64, random *rand.Rand) {
			v.sigma = filterSigmaM(second)
			v.e, v.n = v.sigma*random.NormFloat64()/2, v.n+v.sigma*random.NormFloat64()/2
		}},
		"noisy, and then exact": {math.Inf(1), func(v *ship, second float64, random *rand.Rand) {
			if second < 40 {
				v.e, v.n = 10*random.NormFloat64(), v.n+10*random.NormFloat64()
			}
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			s, random := newSea(t), rand.New(rand.NewPCG(1, 0))
			widthM := sigmaM
			if name == "sharp claims" || name == "a filter that never settles" { // a sharp lone echo may be one end of a ship
				widthM = bareSigmaM
			}
			for range 300 {
				ships := shipsAbreast(5, 0)
				for k := range ships {
					ships[k].n *= 5
					c.change(&ships[k], float64(s.nowS), random)
				}
				s.steadily(1, radarA, ships...)
				if s.wantTracks(len(ships)); s.nowS > 100 && widthM(s.tracks[0]) > c.widestM {
					t.Fatalf("in second %d a sigma is %.0f m", s.nowS-1, widthM(s.tracks[0]))
				}
			}
		})
	}
}

// A noisy radar that sends five decimals hangs after 20 s, and carries its tracks straight on.
func TestRoundedPositionsDoNotHideThatATrackIsOnlyReckonedOn(t *testing.T) {
	s, scale, random := newSea(t), geo.ScaleAt(seaLat), rand.New(rand.NewPCG(1, 0))
	s.run(80, func() {
		var reports []api.Report
		for k, v := range shipsAbreast(5, 0) {
			v.ve, v.vn = 5+0.1*float64(k), 2+0.2*float64(k)
			if s.nowS < 20 {
				v.e, v.n = 5*random.NormFloat64(), v.n+5*random.NormFloat64()
			}
			lat, lon := seaLat+(v.n+v.vn*float64(s.nowS))/scale.NorthM, seaLon+(v.e+v.ve*float64(s.nowS))/scale.EastM
			reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
				Lat: math.Round(lat*1e5) / 1e5, Lon: math.Round(lon*1e5) / 1e5, Ve: v.ve, Vn: v.vn, Cov: [10]float64{0: 25, 4: 25, 7: 0.2, 9: 0.2},
			}})
		}
		s.batches = append(s.batches, batchOf(s.number("a"), msAt(s.nowS), reports, &s.directory))
	})
	s.wantTracks(5)
	for _, track := range s.tracks {
		if bareSigmaM(track) < 300 {
			t.Errorf("after a minute in which its ship may have turned, a track has a sigma of %.0f m", bareSigmaM(track))
		}
	}
}

// The only radar's filter hung before its first scan. One of its ships is slow.
func TestATrackerThatHasAlwaysHungIsShownWide(t *testing.T) {
	s, ships, scale := newSea(t), shipsAbreast(5, 0), geo.ScaleAt(seaLat)
	ships[0].ve = 1
	var reports []api.Report
	for k, v := range ships {
		reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
			Lat: seaLat + v.n/scale.NorthM, Lon: seaLon, Ve: v.ve, Cov: [10]float64{0: 50 + float64(k), 2: 2, 4: 50, 6: 2, 7: 0.2, 9: 0.2},
		}})
	}
	s.run(200, func() { s.batches = append(s.batches, batchOf(s.number("a"), msAt(s.nowS), reports, &s.directory)) })
	s.wantTracks(len(ships))
	for _, track := range s.tracks {
		if behindM := 200 * track.Ve; track.Cov[0] < behindM*behindM/2 {
			t.Errorf("a track is %.0f m behind its ship, with a sigma of %.0f m", behindM, math.Sqrt(track.Cov[0]))
		}
	}
	if !s.final.Audit(s.sites)[0].Suspect {
		t.Error("the operators are not told")
	}
}
