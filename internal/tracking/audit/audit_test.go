package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

func round(sigmaM float64) (cov gaussian.Matrix) {
	cov.AddRound(sigmaM*sigmaM, 1)
	return cov
}

func TestTheSpreadGivesTheFactorThatASiteUnderstatesBy(t *testing.T) {
	for _, factor := range []float64{2, 10, 300} {
		var pooled spread
		random, claimed, reference := rand.New(rand.NewPCG(1, 2)), round(5), round(8)
		sigmaM := math.Sqrt(factor*claimed[gaussian.EE] + reference[gaussian.EE])
		for range 4000 {
			pooled.add(&gaussian.Vector{E: sigmaM * random.NormFloat64(), N: sigmaM * random.NormFloat64()}, &claimed, &reference)
		}
		if got := math.Exp(pooled.logInflationFor(1)); math.Abs(math.Log(got/factor)) > 0.25 {
			t.Errorf("a factor of %v reads as %v", factor, got)
		}
	}
}

func TestACorrectionNeverNarrowsAReportNorWidensItWithoutBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		c := Correction{SharpestM2: 10 * random.Float64(), Inflation: math.Exp(14 * random.Float64()), Offsets: Offsets{0.01, 50, 4 * random.NormFloat64()}}
		before := round(math.Exp(4 * random.Float64()))
		after, point := before, gaussian.Point{Lat: 0.1, Ve: 5}
		c.Apply(&point, &after, geo.ScaleAt(0))
		if gain := after.Position().Plus(-1, before.Position()); gain.EE < 0 || gain.Det() < 0 {
			t.Fatalf("%+v turns %v into %v", c, before, after)
		}
		if c.Offsets[clock] < 0 && after[gaussian.EE] > 101*101 {
			t.Fatalf("%+v turns %v into %v", c, before, after)
		}
	}
}

func TestTheMiddleClockIsRight(t *testing.T) {
	var records []Record
	for _, offsetS := range []float64{-7, -7, -4} {
		records = append(records, Record{Evidence: 100, Correction: Correction{Offsets: Offsets{clock: offsetS}}})
	}
	if anchorClocks(records); records[0].Offsets[clock] != 0 || records[2].Offsets[clock] != 3 {
		t.Errorf("the records are %+v", records)
	}
}

func TestNoSiteIsBelievedFarSharperThanItsKind(t *testing.T) {
	var cases []examination
	for _, sigmaM := range []float64{1, 3, 5} {
		e := examination{site: &Site{Kind: coast.Camera}}
		for range manyVessels {
			e.samples = append(e.samples, sample{cov: round(sigmaM)})
		}
		cases = append(cases, e)
	}
	records := slices.Repeat([]Record{Stranger(coast.Camera)}, len(cases))
	for range 10 {
		followClaims(cases, records)
	}
	if got := records[0].SharpestM2; got != 4.5 {
		t.Errorf("the floor is %v m², and should be half of what the middle site claims", got)
	}
}

func TestOperatorsAreToldOnlyOfLargeAndLastingFaults(t *testing.T) {
	turned := func(degrees float64) Correction {
		return Correction{Offsets: Offsets{bearing: degrees * geo.RadiansPerDegree}}
	}
	for name, c := range map[string]struct {
		record Record
		want   bool
	}{
		"misaligned":            {Record{Correction: turned(0.2), WrongFor: 20}, true},
		"a little out":          {Record{Correction: turned(0.1), WrongFor: 20}, false},
		"only just misaligned":  {Record{Correction: turned(0.2), WrongFor: 6}, false},
		"overconfident":         {Record{Correction: Correction{Inflation: 3}, WrongFor: 12}, true},
		"only just so":          {Record{Correction: Correction{Inflation: 3}, WrongFor: 6}, false},
		"plainly so":            {Record{Correction: Correction{Inflation: 10}, WrongFor: 6}, true},
		"slightly so":           {Record{Correction: Correction{Inflation: 2}, WrongFor: 20}, false},
		"so on one feed's word": {Record{Correction: Correction{Inflation: 30}, WrongFor: 20, Unproven: true}, false},
	} {
		if a := c.record.Explain("a", nil); a.Suspect != c.want || a.Suspect == (a.Reason == "") {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

func TestOnlyAKnownAndCalmSensorRests(t *testing.T) {
	for name, c := range map[string]struct {
		alter func(*Second)
		want  bool
	}{
		"calm":        {func(*Second) {}, true},
		"new":         {func(s *Second) { s.Sites[0].Looks = 3 }, false},
		"quarrelling": {func(s *Second) { s.Sites[0].Quarrels = true }, false},
		"corrected":   {func(s *Second) { s.Sites[0].Inflation = 2 }, false},
		"read high":   {func(s *Second) { s.Sites[0].Spread.Ratios[0][0] = 100 }, false},
		"a relay":     {func(s *Second) { s.Scene.Likeness.Raise(0, 1, 0.4) }, false},
	} {
		second := &Second{
			Sites: []Site{{Kind: coast.Radar, Record: Record{Looks: 50, Spread: spread{Count: 100}}}, {Kind: coast.AIS}},
			Scene: &scene.Scene{Likeness: scene.NewLikeness(2)},
		}
		c.alter(second)
		if e := (examination{Second: second, site: &second.Sites[0]}); e.mayRest() != c.want {
			t.Errorf("%s: mayRest is %v", name, !c.want)
		}
	}
}
