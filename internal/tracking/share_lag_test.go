package tracking

import (
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// lagSharedWith returns the variance that a site's input is left with beside two members of a loop, which lag by 100 m. All claim 10 m, and seem blends.
func lagSharedWith(other site, likeness float64) float64 {
	member := site{sluggishness: sluggishness{tracks: 100, corrections: 20, slips: 40}}
	sites, now := siteList{member, member, other}, &moment{floors: make([]slipFloor, 3)}
	now.known.likeness = scene.NewLikeness(len(sites))
	now.known.likeness.Raise(0, 1, 1)
	now.known.likeness.Raise(0, 2, likeness)
	now.known.likeness.Raise(1, 2, 0)
	p := painter{instant: &instant{Step: &Step{memory: &Memory{sites: sites}, now: now}}, draft: draft{inputs: make([]input, len(sites))}}
	var cov gaussian.Matrix
	cov.AddRound(100, 1)
	for k, lagM2 := range []float64{10_000, 10_000, 0} {
		in := &p.inputs[k]
		sites[k].strands = make([]strand, 20)
		in.strand = new(strand)
		in.report, in.site, in.fused, in.lagM2 = new(Reading), int32(k), k, lagM2
		in.report.Cov = cov
		in.info.SetInverse(&cov)
	}
	now.Sites = make([]coast.Site, len(sites))
	p.traits = traitsOf(sites, now)
	p.shareLag(100)
	cov.SetInverse(&p.inputs[2].info)
	return cov[gaussian.EE]
}

func TestOnlyALivelySiteThatDoesNotSlipAndIsUnlikeALoopEscapesItsLag(t *testing.T) {
	sound := sluggishness{tracks: 100, corrections: 100, slips: 50}
	for name, c := range map[string]struct {
		site     site
		likeness float64
		lags     bool
	}{
		"a filter that keeps an acceleration": {site{sluggishness: sound}, 0, false},
		"one that errs as a member does":      {site{sluggishness: sound}, 1, true},
		"one that is distrusted":              {site{sluggishness: sound, slippage: slippage{distrust: 0.5}}, 0, true},
		"one whose corrections repeat":        {site{sluggishness: sluggishness{tracks: 100, corrections: 100, slips: 80}}, 0, true},
		"a smooth one":                        {site{sluggishness: sluggishness{tracks: 100, corrections: 50, slips: 25}}, 0, true},
	} {
		wantM2 := 100.0
		if c.lags {
			wantM2 += 10_000
		}
		if gotM2 := lagSharedWith(c.site, c.likeness); gotM2 < wantM2-1 || gotM2 > wantM2+1 {
			t.Errorf("%s has a variance of %.0f, want %.0f", name, gotM2, wantM2)
		}
	}
}
