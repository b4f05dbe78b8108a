package tracking_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// survey is a sea on which some sites report a fleet, with random errors of just the size that they state.
type survey struct {
	*sea
	fleet  []ship
	random *rand.Rand
}

func newSurvey(t *testing.T, vessels int) *survey {
	s := &survey{sea: newSea(t), random: rand.New(rand.NewPCG(1, 2))}
	for k := range vessels {
		sin, cos := math.Sincos(float64(k))
		s.fleet = append(s.fleet, ship{label: fmt.Sprint(k), e: float64(k%8) * 1500, n: float64(k/8) * 1500, ve: 6 * sin, vn: 6 * cos})
	}
	return s
}

// scan has a site report the fleet, each vessel as it is altered.
func (s *survey) scan(site string, alter func(k int, v *ship)) {
	ships := slices.Clone(s.fleet)
	for k := range ships {
		v := &ships[k]
		v.sigma, v.e, v.n = 10, v.e+10*s.random.NormFloat64(), v.n+10*s.random.NormFloat64()
		if site == "ais" {
			v.mmsi = mmsi1 + uint32(k)
		}
		if alter != nil {
			alter(k, v)
		}
		v.e, v.n = v.e-v.sigma*siteErrors[site][0], v.n-v.sigma*siteErrors[site][1]
	}
	s.reportAt(s.nowS, site, ships...)
}

// watch runs for some seconds in which one site alters its reports, and the others do not.
func (s *survey) watch(seconds int, odd string, alter func(int, *ship), others ...string) {
	s.run(seconds, func() {
		s.scan(odd, alter)
		for _, site := range others {
			s.scan(site, nil)
		}
	})
}

func (s *survey) audit(site string) api.SiteAudit {
	audits := s.final.Audit(s.sites)
	return audits[slices.IndexFunc(audits, func(a api.SiteAudit) bool { return a.Site == site })]
}

func (s *survey) wantSuspects(want ...string) {
	s.Helper()
	var got []string
	for _, a := range s.final.Audit(s.sites) {
		if a.Suspect {
			got = append(got, a.Site)
		}
	}
	if !slices.Equal(got, want) {
		s.Errorf("the suspects are %v, want %v: %+v", got, want, s.final.Audit(s.sites))
	}
}

func (s *survey) wantTrusted(sites ...string) {
	s.Helper()
	for _, site := range sites {
		if a := s.audit(site); a.Inflation > 1 || a.Suspect {
			s.Errorf("%s is not trusted: %+v", site, a)
		}
	}
}

func understate(_ int, v *ship) { v.sigma = 3 }

// understateSteadily gives each vessel an error that never changes, so that only another feed can show it.
func (s *survey) understateSteadily(k int, v *ship) {
	sin, cos := math.Sincos(float64(3 * k))
	v.sigma, v.e, v.n = 3, s.fleet[k].e+14*sin, s.fleet[k].n+14*cos
}

func TestAnOverconfidentSiteIsInflatedUntilItMends(t *testing.T) {
	s := newSurvey(t, 40)
	s.watch(30, "a", understate, "b", "c")
	s.wantSuspects("a")
	s.wantTrusted("b", "c")
	s.watch(30, "a", nil, "b", "c")
	s.wantTrusted("a", "b", "c")
}

func TestOffsetsAreFoundAndRemoved(t *testing.T) {
	const turnDeg, lateS = 1, 3
	s := newSurvey(t, 40)
	scale := geo.ScaleAt(seaLat)
	s.watch(30, "a", func(_ int, v *ship) {
		east, north := v.e+v.ve*float64(s.nowS)-0.01*scale.EastM, v.n+v.vn*float64(s.nowS)+0.1*scale.NorthM
		v.e, v.n = v.e+turnDeg*geo.RadiansPerDegree*north-lateS*v.ve, v.n-turnDeg*geo.RadiansPerDegree*east-lateS*v.vn
	}, "b", "c")
	s.wantSuspects("a")
	s.wantTracks(40)
	if a := s.audit("a"); math.Abs(a.BearingOffsetDeg-turnDeg) > 0.1 || math.Abs(a.ClockOffsetMs/1000-lateS) > 0.7 {
		t.Errorf("the audit is %+v", a)
	}
}

func TestOneFeedsWordAccusesNobody(t *testing.T) {
	s := newSurvey(t, 40)
	s.watch(30, "a", s.understateSteadily, "b")
	s.wantSuspects()
	if a := s.audit("a"); a.Inflation < 4 {
		t.Errorf("it should be inflated all the same: %+v", a)
	}
}

func TestBroadcastsAreEnoughToAccuseARadar(t *testing.T) {
	s := newSurvey(t, 40)
	s.watch(30, "a", understate, "ais")
	s.wantSuspects("a")
}

func TestAFewVesselsWidenASiteButNeverDiscreditIt(t *testing.T) {
	s := newSurvey(t, 8)
	s.watch(40, "a", understate, "b", "c")
	s.wantTrusted("b", "c")
	s.wantTracks(8)
	if a := s.audit("a"); a.Inflation < 4 || a.Inflation >= 10 {
		t.Errorf("the audit is %+v", a)
	}
}

func TestOneOddVesselAmongAFewIsNotHeldAgainstASite(t *testing.T) {
	s := newSurvey(t, 8)
	s.watch(40, "a", func(k int, v *ship) {
		if k == 0 {
			v.n += 45
		}
	}, "b", "c")
	s.wantTrusted("a", "b", "c")
}

func TestManyLabelsOnAVesselAreOneSample(t *testing.T) {
	s := newSurvey(t, 8)
	s.run(40, func() {
		for _, twin := range []string{"x", "y", "z"} {
			s.scan("a", func(_ int, v *ship) { v.label, v.sigma = v.label+twin, 2 })
		}
		s.scan("b", nil)
		s.scan("c", nil)
	})
	if a := s.audit("a"); a.Inflation >= 10 {
		t.Errorf("it was discredited, as if on 24 vessels: %+v", a)
	}
}

func TestSpoofedBroadcastsAreNotHeldAgainstTheirReceiver(t *testing.T) {
	s := newSurvey(t, 40)
	s.watch(15, "ais", nil, "a", "b")
	s.watch(40, "ais", func(k int, v *ship) { v.n += float64(k%2) * 220 }, "a", "b")
	s.wantTrusted("ais", "a", "b")
	s.wantTracks(40)
}

func TestLongHullsAreNotHeldAgainstASite(t *testing.T) {
	s := newSurvey(t, 40)
	for k := range s.fleet {
		s.fleet[k] = s.fleet[k].ofLength(300)
	}
	s.watch(40, "a", func(_ int, v *ship) { v.e, v.n = v.e+22*v.ve, v.n+22*v.vn }, "b", "ais")
	s.wantTrusted("a", "b", "ais")
}

func TestAPullerCannotHaveItsOnlyWitnessDiscounted(t *testing.T) {
	s := newSurvey(t, 40)
	s.watch(20, "a", nil, "b")
	start := s.nowS
	s.watch(70, "a", func(k int, v *ship) {
		sin, cos := math.Sincos(float64(3 * k))
		pullM := min(110, 5*float64(s.nowS-start))
		v.sigma, v.e, v.n = 5, s.fleet[k].e+pullM*sin, s.fleet[k].n+pullM*cos
	}, "b")
	s.wantSuspects()
	if a, b := s.audit("a"), s.audit("b"); a.Inflation < 20 || b.Inflation < 20 {
		t.Errorf("both should be inflated: %+v and %+v", a, b)
	}
}

func TestASiteThatHasLongBeenRightIsStillWatched(t *testing.T) {
	s := newSurvey(t, 40)
	timid := func(_ int, v *ship) { v.sigma = 20 }
	s.watch(40, "a", timid, "b", "c")
	s.watch(finalLagS+14, "a", understate, "b", "c")
	s.wantSuspects("a")
}

func TestASharpRadarAgainstOneOtherIsWidenedTowardsIt(t *testing.T) {
	s, boat := newSea(t), ship{ve: 5, sigma: 12}
	for second := range 60 {
		s.run(1, func() {
			s.report(radarB, boat)
			s.report(radarA, ship{ve: 5, sigma: 4, n: min(32, float64(second))})
		})
	}
	if s.wantTracks(1); !s.covers(s.tracks[0], boat) {
		t.Errorf("the track is %+v", s.tracks[0])
	}
}

func TestAVagueWitnessDoesNotDragASharpRadar(t *testing.T) {
	s, boat := newSea(t), ship{ve: 5, sigma: 4}
	s.run(60, func() {
		s.report(radarA, boat)
		s.report(radarB, ship{ve: 5, sigma: 40, e: 61, n: -35})
	})
	if s.wantTracks(1); sigmaM(s.tracks[0]) > 10 {
		t.Errorf("the track is %+v", s.tracks[0])
	}
}

// Site c states 3 m and errs by 30. It is caught, loses its link for a minute, and comes back as wrong as ever.
func TestAnOverconfidentSiteIsNotTrustedAfterAnOutage(t *testing.T) {
	s, ships, random := newSea(t), shipsAbreast(40, 0), rand.New(rand.NewPCG(1, 0))
	for k := range ships {
		ships[k].sigma = 20
	}
	errors := make([][2]float64, len(ships))
	for k := range errors {
		errors[k] = [2]float64{30 * random.NormFloat64(), 30 * random.NormFloat64()}
	}
	scans := func(withC bool) func() {
		return func() {
			s.report([]string{"a", "b"}, ships...)
			wrong := slices.Clone(ships)
			for k := range wrong {
				wrong[k].e, wrong[k].n, wrong[k].sigma = wrong[k].e+errors[k][0], wrong[k].n+errors[k][1], 3
			}
			if withC {
				s.report(radarC, wrong...)
			}
		}
	}
	anees := func() (sum float64) {
		for _, track := range s.tracks {
			least := math.Inf(1)
			for _, v := range ships {
				least = min(least, squaredSigmasOff(track, v, s.nowS-1))
			}
			sum += least / 2 / float64(len(s.tracks))
		}
		return sum
	}
	s.run(60, scans(true))
	if before := anees(); before > 1 {
		t.Fatalf("the site was not caught in the first place: ANEES %.1f", before)
	}
	s.run(60, scans(false))
	worst, seconds := 0.0, 0
	for range 30 {
		if s.run(1, scans(true)); anees() > 1 {
			worst, seconds = max(worst, anees()), seconds+1
		}
	}
	if seconds > 0 {
		t.Errorf("after the outage revision 0 was overconfident for %d s, with an ANEES of up to %.1f", seconds, worst)
	}
}

// The contract: a track is `disputed` if its sources disagree. These two state 5 m, and are 60 m apart on every vessel.
func TestTwoRadarsThatContradictEachOtherAreDisputed(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(30, 0)
	pulled := slices.Clone(ships)
	for k := range ships {
		ships[k].sigma, pulled[k].sigma = 5, 5
		sin, cos := math.Sincos(2.4 * float64(k))
		pulled[k].e, pulled[k].n = pulled[k].e+60*sin, pulled[k].n+60*cos
	}
	s.run(20, func() { s.report([]string{"a", "b"}, ships...) })
	s.run(90, func() {
		s.report(radarA, ships...)
		s.report(radarB, pulled...)
	})
	flagged := 0
	for _, track := range s.tracks {
		if track.Flags&api.Disputed != 0 {
			flagged++
		}
	}
	suspect := slices.ContainsFunc(s.final.Audit(s.sites), func(a api.SiteAudit) bool { return a.Suspect })
	if 2*flagged < len(s.tracks) {
		t.Errorf("%d of %d tracks are disputed, their sigma is %.0f m, and that a site is suspect is %v",
			flagged, len(s.tracks), math.Sqrt(s.tracks[0].Cov[0]), suspect)
	}
}

// Radar a's ranges are 130 m long. It and `copy` pass on each other's tracks, and those of b, so each reports every ship twice.
// Two sound radars see the ships where they are.
func TestAMisalignedRadarIsNotBorneOutByItsOwnRelay(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(30, 0)
	both := slices.Clone(ships)
	for _, v := range ships {
		v.label, v.n = "own "+v.label, v.n+130
		both = append(both, v)
	}
	s.run(120, func() {
		s.report([]string{"b", "c"}, ships...)
		s.report([]string{"a", "copy"}, both...)
	})
	suspect := slices.ContainsFunc(s.final.Audit(s.sites), func(a api.SiteAudit) bool { return a.Suspect && a.Site == "a" })
	if len(s.tracks) > len(ships)+1 || s.aneesOf(ships) > 1 {
		t.Errorf("after two minutes %d ships have %d tracks, with an ANEES of %.1f; that a is suspect is %v", len(ships), len(s.tracks), s.aneesOf(ships), suspect)
	}
}

// The errors never change, so they make no slip, and only the other radars show them.
func TestASteadyFaultThatComesBackIsNotTrustedMeanwhile(t *testing.T) {
	s := newSurvey(t, 40)
	honest := func(k int, v *ship) {
		s.understateSteadily(k, v)
		v.sigma = 10
	}
	s.watch(40, "a", s.understateSteadily, "b", "c")
	s.watch(60, "a", honest, "b", "c")
	s.wantTrusted("a")
	if s.watch(2, "a", s.understateSteadily, "b", "c"); s.aneesOf(s.fleet) > 1 {
		t.Errorf("as the fault comes back, the ANEES is %.1f", s.aneesOf(s.fleet))
	}
}

func TestANewMemoryStartsWithTheLessonsOfTheOld(t *testing.T) {
	for name, alter := range map[string]func(*survey, int, *ship){
		"errors that slip": func(_ *survey, k int, v *ship) { understate(k, v) },
		"steady errors":    (*survey).understateSteadily,
		"a late clock":     func(_ *survey, _ int, v *ship) { v.e, v.n, v.sigma = v.e-6*v.ve, v.n-6*v.vn, 9 },
	} {
		s := newSurvey(t, 40)
		wrong := func(k int, v *ship) { alter(s, k, v) }
		s.watch(40, "a", wrong, "b", "c")
		s.lessons, s.live, s.final = s.final.Lessons(s.sites), nil, nil
		for range 25 {
			if s.watch(1, "a", wrong, "b", "c"); s.aneesOf(s.fleet) > 1 {
				t.Fatalf("with %s, the ANEES in second %d is %.1f", name, s.nowS-1, s.aneesOf(s.fleet))
			}
		}
	}
}
