package tracking_test

import "testing"

// The radar holds one end of a ship of 320 m, and nothing says that it is not a boat.
func TestALoneEchoMayBeEitherEndOfALongShip(t *testing.T) {
	for _, ve := range []float64{0, 7} {
		s, echo := newSea(t), ship{ve: ve, sigma: 15}
		s.steadily(30, radarA, echo)
		for _, toCentreM := range []float64{-160, 160} {
			if centre := echo.moved(toCentreM, 0); !s.covers(s.tracks[0], centre) {
				t.Errorf("at %v m/s a sigma of %.0f m does not reach a centre %v m along the hull", ve, sigmaM(s.tracks[0]), toCentreM)
			}
		}
	}
}

// A radar that holds one bright part of a ship, such as its bridge, can be very sure of that.
func TestASharpLoneEchoMayBeOneEndOfALongShip(t *testing.T) {
	s, echo := newSea(t), ship{ve: 7, sigma: 4}
	if s.steadily(60, radarA, echo); !s.covers(s.tracks[0], echo.moved(80, 0)) {
		t.Errorf("a sigma of %.0f m does not reach a centre 80 m along the hull", sigmaM(s.tracks[0]))
	}
	if got := bareSigmaM(s.tracks[0]); got < 4 || got > 5 {
		t.Errorf("without its extent, a claim of 4 m is shown at %.1f m", got)
	}
}

func TestAVesselThatThreeRadarsPlaceNeedsNoAllowanceForItsLength(t *testing.T) {
	s := newSea(t)
	if s.steadily(30, radars, ship{ve: 7}); sigmaM(s.tracks[0]) > 12 {
		t.Errorf("its covariance is %v", s.tracks[0].Cov)
	}
}
