package tracking_test

import (
	"slices"
	"testing"
)

var slowRing, fastRing = loop{ships: 8, power: 1, delayS: 5, noise: 0.15, sigmaM: 50}, loop{ships: 8, power: 1, delayS: 1, noise: 0.05, sigmaM: 15}

func TestASlowRingIsNotBelievedThroughAFilterThatFollowsIt(t *testing.T) {
	if h := (fourthSite{sigmaM: 25, noise: 0.15}).watchBeside(t, slowRing); !h.keepsPromiseFive() {
		t.Errorf("%+v", h)
	}
}

func TestARingIsNotBelievedThroughAFilterThatAddsItsOwnNoiseOrFollowsClosely(t *testing.T) {
	for _, l := range []loop{slowRing, fastRing, {ships: 8, power: 1, delayS: 7, noise: 1, sigmaM: 50}, {ships: 3, power: 0.3, delayS: 2, noise: 0.5, sigmaM: 30}} {
		for _, f := range []fourthSite{{addsM: 25, sigmaM: 25, noise: 0.15}, {addsM: 10, sigmaM: 10, noise: 0.15}, {sigmaM: 5, noise: 1}} {
			if h := f.watchBeside(t, l); !h.keepsPromiseFive() {
				t.Errorf("%+v beside %+v: %+v", f, l, h)
			}
		}
	}
}

func TestAnHonestRadarDoesNotTakeOnTheLagOfARing(t *testing.T) {
	honest := fourthSite{honest: true, addsM: 25, sigmaM: 25, noise: 0.15}.watchBeside(t, fastRing)
	follower := fourthSite{addsM: 25, sigmaM: 25, noise: 0.15}.watchBeside(t, fastRing)
	if !honest.keepsPromiseFive() || honest.sigmaM > follower.sigmaM/3 {
		t.Errorf("with an honest radar %+v, and with a follower %+v", honest, follower)
	}
}

// fourthSite is a Kalman filter beside a ring of three. It takes one member's tracks for its echoes, unless it is honest.
type fourthSite struct {
	honest        bool
	addsM, sigmaM float64 // of the noise that an echo gains, and that it is said to have
	noise         float64 // in m²/s³
}

func (f fourthSite) watchBeside(t *testing.T, l loop) honesty {
	l.radars, l.members, l.filtered, l.feedsBack, l.fromS = 3, 3, true, true, -60
	y := newVoyage(newSea(t), l, 0)
	tracks := slices.Clone(y.said[0][0])
	for k := 0; k < len(tracks) && f.honest; k++ {
		tracks[k].x, tracks[k].v = y.truth[k].x, y.truth[k].v
	}
	y.also = func() {
		for k, echo := range y.said[y.nowS][0] {
			if f.honest {
				echo = y.truth[k]
			}
			echo.x[0] += f.addsM * y.random.NormFloat64()
			echo.x[1] += f.addsM * y.random.NormFloat64()
			echo.pp, echo.pv, echo.vv = f.sigmaM*f.sigmaM, 0, 1e6
			tracks[k] = tracks[k].after(1, f.noise).times(echo, 1)
		}
		y.say(y.number("copy"), tracks)
	}
	y.watch(20)
	return y.watch(130)
}
