package tracking_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/internal/tracking/gaussian"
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

// It then lies well apart from the ring, which on so many ships is blamed for that, and loses its weight.
func TestARingIsNotBelievedThroughAFilterThatAddsMoreNoiseThanItStates(t *testing.T) {
	for _, ships := range []int{3, 20} {
		l := slowRing
		l.ships = ships
		if h := (fourthSite{addsM: 35, sigmaM: 15, noise: 0.15}).watchBeside(t, l); !h.keepsPromiseFive() {
			t.Errorf("on %d ships: %+v", ships, h)
		}
	}
}

// Until its ships turn, it gives the reports of an honest radar. So the track must say not to rely on its ellipse.
func TestARadarThatHasJustBegunToFollowARingIsNoWitness(t *testing.T) {
	l := fastRing
	l.ships = 3
	if h := (fourthSite{honestUntilS: 60, addsM: 15, sigmaM: 15, noise: 0.15}).watchBeside(t, l); h.unbounded > 0 || h.unwarned > 0 {
		t.Errorf("%+v", h)
	}
}

func TestARadarThatHasJustBegunToFollowARingLeavesTheEllipsesHonest(t *testing.T) {
	l := fastRing
	l.ships = 3
	for _, fromS := range []int64{45, 60} {
		if h := (fourthSite{honestUntilS: fromS, addsM: 15, sigmaM: 15, noise: 0.15}).watchBeside(t, l); !h.keepsPromiseFive() {
			t.Errorf("from %d s: %+v", fromS, h)
		}
	}
}

func TestTwoHonestRadarsAreNotWidenedForALoopBesideThem(t *testing.T) {
	for _, l := range []loop{{delayS: 1, noise: 0.05}, {delayS: 5, noise: 0.15}} {
		l.radars, l.members, l.ships, l.power, l.sigmaM, l.filtered, l.feedsBack, l.fromS = 5, 3, 20, 1, 15, true, true, 40
		s := newSea(t)
		s.sites[4].Kind = s.sites[0].Kind
		y := newVoyage(s, l, 1)
		y.watch(40)
		if h := y.watch(80); !h.keepsPromiseFive() || h.sigmaM > 20 {
			t.Errorf("%+v: %+v", l, h)
		}
	}
}

func TestAnHonestRadarDoesNotTakeOnTheLagOfARing(t *testing.T) {
	honest := fourthSite{honestUntilS: 1000, addsM: 25, sigmaM: 25, noise: 0.15}.watchBeside(t, fastRing)
	follower := fourthSite{addsM: 25, sigmaM: 25, noise: 0.15}.watchBeside(t, fastRing)
	if !honest.keepsPromiseFive() || honest.sigmaM > follower.sigmaM/3 {
		t.Errorf("with an honest radar %+v, and with a follower %+v", honest, follower)
	}
}

func TestAnHonestRadarBesideARingForeseesMostPasses(t *testing.T) {
	foreseeBesideARing(t, fastRing, 45, 5)
}

// A pass with a sigma of 700 m still alerts, but its tracks then tell an operator little.
func foreseeBesideARing(t *testing.T, l loop, aheadS float64, excusedPercent int) {
	const lostM = 700
	y := fourthSite{honestUntilS: 1000, addsM: 10, sigmaM: 10, noise: 0.15}.sailBeside(t, l)
	y.watch(150)
	lost, all := 0, 0
	for range 100 {
		y.watch(1)
		for _, track := range y.tracks {
			cov := gaussian.Matrix(track.Cov)
			cov.Predict(aheadS, gaussian.Acceleration{})
			if all++; math.Sqrt(cov[gaussian.EE]+cov[gaussian.NN]) >= lostM {
				lost++
			}
		}
	}
	if 100*lost > excusedPercent*all {
		t.Errorf("%d of %d tracks are too wide to foresee a pass", lost, all)
	}
}

// fourthSite is a Kalman filter beside a ring of three. It takes one member's tracks for its echoes, once it is no longer honest.
type fourthSite struct {
	honestUntilS  int64
	addsM, sigmaM float64 // of the noise that an echo gains, and that it is said to have
	noise         float64 // in m²/s³
}

func (f fourthSite) watchBeside(t *testing.T, l loop) honesty {
	y := f.sailBeside(t, l)
	y.watch(20)
	return y.watch(130)
}

func (f fourthSite) sailBeside(t *testing.T, l loop) *voyage {
	l.radars, l.members, l.filtered, l.feedsBack, l.fromS = 3, 3, true, true, -60
	y := newVoyage(newSea(t), l, 0)
	tracks := slices.Clone(y.said[0][0])
	for k := 0; k < len(tracks) && f.honestUntilS > 0; k++ {
		tracks[k].x, tracks[k].v = y.truth[k].x, y.truth[k].v
	}
	y.also = func() {
		for k, echo := range y.said[y.nowS][0] {
			if y.nowS < f.honestUntilS {
				echo = y.truth[k]
			}
			echo.x[0] += f.addsM * y.random.NormFloat64()
			echo.x[1] += f.addsM * y.random.NormFloat64()
			echo.pp, echo.pv, echo.vv = f.sigmaM*f.sigmaM, 0, 1e6
			tracks[k] = tracks[k].after(1, f.noise).times(echo, 1)
		}
		y.say(y.number("copy"), tracks)
	}
	return y
}
