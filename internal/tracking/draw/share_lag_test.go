package draw

import (
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// lagSharedWith returns the variance that a site's input is left with beside two members of a loop, which lag by 100 m. All claim 10 m, and seem blends.
func lagSharedWith(other local.Site, likeness float64) float64 {
	member := local.Site{Sluggishness: local.Sluggishness{Tracks: 100, Corrections: 20, Slips: 40}}
	sites, now := local.Sites{member, member, other}, &state.Moment{Floors: make([]local.SlipFloor, 3)}
	now.Knowledge.Likeness = scene.NewLikeness(len(sites))
	now.Knowledge.Likeness.Raise(0, 1, 1)
	now.Knowledge.Likeness.Raise(0, 2, likeness)
	now.Knowledge.Likeness.Raise(1, 2, 0)
	p := fuser{instant: &instant{Step: &Step{memory: &state.Memory{Sites: sites}, now: now}}, draft: draft{inputs: make([]input, len(sites))}}
	var cov gaussian.Matrix
	cov.AddRound(100, 1)
	for k, lagM2 := range []float64{10_000, 10_000, 0} {
		in := &p.inputs[k]
		sites[k].Tracks = make([]local.Track, 20)
		in.Track = new(local.Track)
		in.Report, in.Site, in.fused, in.lagM2 = new(scan.Reading), int32(k), k, lagM2
		in.Report.Cov = cov
		in.info.SetInverse(&cov)
	}
	now.Sites = make([]coast.Site, len(sites))
	p.traits = traitsOf(sites, now)
	p.shareLag(100)
	cov.SetInverse(&p.inputs[2].info)
	return cov[gaussian.EE]
}

func TestOnlyALivelySiteThatDoesNotSlipAndIsUnlikeALoopEscapesItsLag(t *testing.T) {
	sound := local.Sluggishness{Tracks: 100, Corrections: 100, Slips: 50}
	for name, c := range map[string]struct {
		site     local.Site
		likeness float64
		lags     bool
	}{
		"a filter that keeps an acceleration": {local.Site{Sluggishness: sound}, 0, false},
		"one that errs as a member does":      {local.Site{Sluggishness: sound}, 1, true},
		"one that is distrusted":              {local.Site{Sluggishness: sound, Slippage: local.Slippage{Distrust: 0.5}}, 0, true},
		"one whose corrections repeat":        {local.Site{Sluggishness: local.Sluggishness{Tracks: 100, Corrections: 100, Slips: 80}}, 0, true},
		"a smooth one":                        {local.Site{Sluggishness: local.Sluggishness{Tracks: 100, Corrections: 50, Slips: 25}}, 0, true},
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
