package tracking

import "math"

// response.go widens a site once its pooled figures show a lag. On a handful of vessels they are slow to, and by chance may never.
// So there a site that blends tracks must earn its claims. It is doubted until it has a past to be judged by, and afterwards
// for signs that are too faint to hold against it. This only widens tracks: it accuses nobody, and takes no part in association.
// The constants were fitted to random rings and meshes, as those of response.go were.

// mayHideLoop returns how far, from 0 to 1, a site blends tracks, and has too few of them for a loop to be sure to show.
func (s *site) mayHideLoop() float64 {
	const fewest, enough = 3, 12
	const lone, blended = 0.95, 0.8 // shares of its corrections that are aligned
	return ramp(float64(len(s.strands)), enough, fewest) * ramp(s.surprise.aligned/s.surprise.all.count, lone, blended)
}

// youth returns how far, from 0 to 1, a site's responses have been pooled too briefly for its drift to have added up.
func (s *site) youth() float64 {
	const newMs, judgedMs = 35_000, 70_000
	if s.responses.sinceMs == 0 {
		return 1
	}
	return ramp(float64(s.newestMs-s.responses.sinceMs), judgedMs, newMs)
}

// unprovenLagM2 returns the variance by which a strand may lag without its site's figures showing it. Its vessel has some number of sources.
func (s *site) unprovenLagM2(t *strand, sources int) float64 {
	share := s.mayHideLoop()
	if share == 0 || t.report.growthM2() <= 0 {
		return 0
	}
	lag := float64(leastYoungLag)
	if s.responses.tracks > 0 {
		lag = s.responses.filtering() * max(s.youth()*s.youngLag(), s.faintLag(t, sources))
	}
	return share * t.report.filtering() * lag * t.report.claimedM2()
}

// This and the lags below are variances, over the claimed one.
const leastYoungLag = 7

// youngLag returns the lag of a site that may have an ordinary loop's drift still to show. A loop that has just begun seems
// to have all its gain, but its residuals show at once.
func (s *site) youngLag() float64 {
	const unseenDrift, ofResidual = 0.1, 3000
	p := &s.responses
	return max(s.lag(p.slowness, p.drift/p.tracks+unseenDrift), leastYoungLag+ofResidual*p.residual/p.tracks)
}

// faintLag returns the lag for two signs of a mild loop. It has lost some of its process noise, and so drifts more than it states.
// And it is smoother than an average of all its vessel's sources would be.
func (s *site) faintLag(t *strand, sources int) float64 {
	const honestDrift, ofDrift, ofOwn = 0.08, 20, 0.4
	const averaged, beyond, whenBeyond = 0.85, 1.3, 4 // the first two are slownesses for each source
	p, u := &s.responses, &s.sluggishness
	drift := p.drift / p.tracks
	if t.hasResponded() {
		own, _ := t.drift()
		drift += float64(ofOwn * max(0, own-drift))
	}
	slowness := math.Sqrt(p.slowness * u.tracks / u.corrections)
	return float64(ofDrift*max(0, drift-honestDrift)) + float64(whenBeyond*ramp(slowness/float64(sources), averaged, beyond))
}
