package local

import (
	"math"

	"coastpic/internal/tracking/portable"
)

// response.go widens a site once its pooled figures show a lag. That takes a new site up to a minute, and on a handful of vessels it may
// never happen. So a site that blends tracks must earn its claims. It is doubted until it has a past to be judged by, and on few vessels
// also for signs that are too faint to hold against it. This only widens tracks: it accuses nobody, and takes no part in association.
// The constants were fitted to random rings and meshes, as those of response.go were.

// MayBlend returns how far, from 0 to 1, a site's corrections have ruled out one plain filter.
func (s *Site) MayBlend() float64 {
	const lone, blended = 0.95, 0.8 // shares of them that are aligned
	return portable.Ramp(s.Surprise.aligned/s.Surprise.All.Count, lone, blended)
}

// MayHideLoop returns how far, from 0 to 1, a site blends tracks, and has too few of them for a loop to be sure to show.
func (s *Site) MayHideLoop() float64 {
	const fewest, enough = 3, 12
	return portable.Ramp(float64(len(s.Tracks)), enough, fewest) * s.MayBlend()
}

// YoungLag returns the variance by which a new site may lag before its drift has added up, over the one that it claims.
// A loop that has just begun seems to have all its gain. But it has residuals from the start, and states an ever better sensor.
func (s *Site) YoungLag() float64 {
	const newMs, judgedMs, firstScans, few, many = 35_000, 70_000, 3, 20, 40
	const least, unseenDrift, ofResidual, ofSharpening = 7, 0.1, 3000, 12
	const honestResidual, honestSharpening = 0.002, 1.3
	p, blending := &s.Responses, s.MayBlend()
	atFirst := blending * portable.Ramp(p.scans, 2*firstScans, firstScans) * portable.Ramp(float64(len(s.Tracks)), many, few)
	if p.scans == 0 {
		return least * atFirst
	}
	youth := portable.Ramp(float64(s.NewestMs-p.sinceMs), judgedMs, newMs)
	if youth == 0 {
		return 0
	}
	residual := p.residual / p.tracks
	unseen := max(s.lag(s.LoopSigns(), p.slowness, p.drift/p.tracks+unseenDrift), least+float64(ofResidual*residual))
	begun := min(ofResidual*(residual-honestResidual), ofSharpening*(p.sharpened-honestSharpening))
	return youth * p.Filtering() * max(max(atFirst, s.MayHideLoop())*unseen, blending*begun)
}

// faintLagM2 returns the variance of a local track's lag, by two signs of a mild loop. That has lost some of its process noise, and so
// drifts more than it states. And it is smoother than an average of all its vessel's sources would be.
func (s *Traits) faintLagM2(t *Track, sources int) float64 {
	const honestDrift, ofDrift, ofOwn = 0.08, 20, 0.4
	const averaged, beyond, whenBeyond = 0.85, 1.3, 4 // the first two are slownesses for each source
	p, u, share := &s.Site.Responses, &s.Site.Sluggishness, s.MayHideLoop
	if share == 0 || p.tracks == 0 {
		return 0
	}
	drift := p.drift / p.tracks
	if t.hasResponded() {
		own, _ := t.drift()
		drift += float64(ofOwn * max(0, own-drift))
	}
	slowness := math.Sqrt(p.slowness * u.Tracks / u.Corrections)
	lag := float64(ofDrift*max(0, drift-honestDrift)) + float64(whenBeyond*portable.Ramp(slowness/float64(sources), averaged, beyond))
	return share * s.Shaken * lag * t.Report.Filtering() * t.Report.ClaimedM2()
}
