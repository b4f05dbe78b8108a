package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
)

// A track is corrected by its gain times the way to its echoes. So its steady drift, over that gain, is how far behind its vessel it is,
// whatever it claims. Both are measured. The gain shows in how hard the echoes' noise shakes the track, at the pace at which it claims to follow.
//
// Every figure is a share of the track's own covariance and time. So a loop that hardly moves reads as plainly as a loud one,
// and nothing is assumed of its sensors.

// response is how a local track answers its echoes.
type response struct {
	last, drift    [4]float32    // the corrections per second of its last look, and their mean
	residual       [2]float32    // the mean of their residuals, each in its own look's covariance
	slow           [2][3]float32 // by axis: the running means that are taken off those of velocity, so that a lag adds nothing to the gain
	waitedS, looks float32       // the first is since the last look
	firstS         float32       // the time that its first look seemed to span
	// These are means over a few looks.
	gain, lately float32 // per second. The second is over fewer
	lasting      float32 // the cosine between one look's residual and the next's
	size, accord float32 // a jolt of velocity times the one that the position's implies, and that times the cosine between them
}

func vectorOf(v [4]float32) gaussian.Vector {
	return gaussian.Vector{E: float64(v[0]), N: float64(v[1]), U: float64(v[2]), V: float64(v[3])}
}

// approach moves a mean some share of the way to a value, and returns it.
func approach(mean *float32, value, share float64) float64 {
	*mean = float32(float64(*mean) + float64(share*(value-float64(*mean))))
	return float64(*mean)
}

// followsInS returns the inverse of the gain that a filter's covariance states.
func followsInS(r *scan.Reading) float64 { return r.ClaimedM2() / r.GrowthM2() }

// note takes in a report that lies at d from where its local track was heading. One that is only reckoned on is no look.
func (r *response) note(from, to *scan.Reading, d gaussian.Vector, seconds float64) {
	const fewestLooks, mostLooks = 4, 1000
	const shakesFor, driftsFor, youngFor = 4, 6, 2 // in the times that it takes to follow
	seconds += float64(r.waitedS)
	if changeMps := to.ChangeMps(from); changeMps == 0 || changeMps <= scan.RoundingMps && 4*(to.ClaimedM2()-from.ClaimedM2()) > from.GrowthM2() {
		r.waitedS = float32(seconds)
		return
	}
	if r.looks == 1 && r.waitedS > 0 {
		r.stretchFirst(seconds)
	}
	cov, jolt := (*gaussian.Matrix)(&to.Cov), d.Plus(-seconds, vectorOf(r.last))
	residual, precision := residualOf(jolt, cov), cov.Speed().Inverse()
	u, v := jolt.U-residual.E, jolt.V-residual.N
	size := math.Sqrt(precision.Quadratic(jolt.U, jolt.V) * precision.Quadratic(u, v))
	looks, followsIn := float64(r.looks), followsInS(to)/seconds
	gain := float64(seconds * precision.Quadratic(r.shake(d.U/seconds, d.V/seconds, 1/(1+min(looks, followsIn)))))
	if !(to.GrowthM2() > 0 && gain+size+d.LengthM2() < math.MaxFloat32) {
		*r = response{}
		return
	}
	beyond := residualOf(d, cov)
	if looks > 0 {
		share := 1 / min(looks, max(fewestLooks, 1+slipS/seconds, 1+float64(shakesFor*followsIn)))
		east, north := precision.Times(u, v)
		r.noteGain(gain, share, followsIn)
		approach(&r.lasting, cosine(beyond, residualOf(vectorOf(r.last), cov)), share)
		approach(&r.size, size, share)
		approach(&r.accord, float64(east*jolt.U)+float64(north*jolt.V), share)
	} else {
		r.firstS = float32(seconds)
	}
	share := 1 / (1 + min(looks+float64(youngFor*followsIn), float64(driftsFor*followsIn)))
	for k, correction := range [...]float64{d.E, d.N, d.U, d.V} {
		r.last[k] = float32(correction / seconds)
		approach(&r.drift[k], correction/seconds, share)
	}
	approach(&r.residual[0], beyond.E/seconds, share)
	approach(&r.residual[1], beyond.N/seconds, share)
	r.looks, r.waitedS = min(r.looks+1, mostLooks), 0
}

// noteGain takes in a look that has some share of the mean. A loop's gain can fall a thousandfold in a minute, and a mean would
// then rest on its first looks for minutes. So it is never more above the last few looks' than chance explains.
func (r *response) noteGain(gain, share, followsIn float64) {
	const fewestLooks, byChance = 1.5, 6
	lately := approach(&r.lately, gain, 1/min(float64(r.looks), max(fewestLooks, followsIn/2)))
	r.gain = float32(min(approach(&r.gain, gain, share), byChance*lately))
}

// stretchFirst spreads the first correction over the seconds of a whole look. A local track may begin with a report that was only reckoned on.
func (r *response) stretchFirst(seconds float64) {
	share := float32(min(1, float64(r.firstS)/seconds))
	for _, rates := range [...][]float32{r.last[:], r.slow[0][:], r.slow[1][:]} {
		for k := range rates {
			rates[k] *= share
		}
	}
}

// shake returns the quick part of a correction of velocity, given the share that it has in the running means.
// Corrections that are new each time keep their variance.
func (r *response) shake(east, north, share float64) (float64, float64) {
	quick := [2]float64{east, north}
	for k := range quick {
		slow := &r.slow[k]
		quick[k] = approach(&slow[0], quick[k], share)
		quick[k] -= approach(&slow[1], quick[k], share)
		quick[k] -= approach(&slow[2], quick[k], share)
	}
	keep := 1 - share
	if keep == 0 {
		return 0, 0
	}
	scale := float64((1 + 1/keep) * (1 + 1/keep) * math.Sqrt((1+keep)/(6*share)))
	return float64(scale * quick[0]), float64(scale * quick[1])
}

func (t *Track) hasResponded() bool { return t.response.size > 0 && t.Report.GrowthM2() > 0 }

// sensorM2S returns the variance of the echoes that would give a local track its gain, times the seconds between them.
func (t *Track) sensorM2S() float64 {
	const mostM2S = 1500 * 1500
	return min(mostM2S, t.Report.ClaimedM2()/float64(t.response.gain))
}

// statedSensorM2S returns the same, for the gain that a report states.
func statedSensorM2S(r *scan.Reading) float64 { return float64(r.ClaimedM2() * followsInS(r)) }

// drift returns the variance by which a local track would lag if it had the gain that it states, over the one that it claims.
// The residual is the part of that which no Kalman filter of positions has. It comes of old news going round, and so counts for more.
func (t *Track) drift() (all, residual float64) {
	const ofResidual = 12
	const most, mostResidual = 2, 0.3 // since a track may have changed vessels
	cov, way := (*gaussian.Matrix)(&t.Report.Cov), gaussian.Vector{}.Plus(followsInS(t.Report), vectorOf(t.response.drift))
	beyond := residualOf(way, cov)
	residual = float64(mostResidual * portable.Ramp(cov.Speed().Distance(beyond.E, beyond.N), 0, mostResidual))
	return float64(most*portable.Ramp(cov.Speed().Distance(way.U, way.V), 0, most)) + float64(ofResidual*residual), residual
}

// responses pools a site's, since one track's are too few.
type responses struct {
	tracks, logSensor, accord, drift, residual float64 // the rest are sums over the first
	// slowness is the gain that its tracks now state, over the one that they have. A claim can collapse at once, while a sensor stays as it was.
	slowness    float64
	circulation circulation
	// These are of the first scan that was pooled: its time, and the sensor that its tracks stated.
	sinceMs        int64
	firstLogStated float64
	sharpened      float64 // the factor by which they now state a better one
	scans          float64 // that have been pooled
}

// PoolResponses takes in the looks that a site has just reported.
func (s *Site) PoolResponses() {
	const pooledMs, faintly, nearlyAll, offTheScale = 40_000, 0.1, 0.9, 5
	var now responses
	logStated := 0.0
	stride := len(s.Tracks)/EnoughToPool + 1
	for k := 0; k < len(s.Tracks); k += stride {
		if t := &s.Tracks[k]; s.isCheckable(t) && t.hasResponded() && t.response.waitedS == 0 {
			drift, residual := t.drift()
			now.tracks, now.drift, now.residual = now.tracks+1, now.drift+drift, now.residual+residual
			now.logSensor, logStated = now.logSensor+portable.Log(t.sensorM2S()), logStated+portable.Log(statedSensorM2S(t.Report))
			now.circulation.addTrack(t)
			now.accord += float64(t.response.accord / t.response.size)
		}
	}
	p, keep := &s.Responses, pooledMs/(pooledMs+float64(max(s.GapMs, scan.SecondMs)))
	hasOneSensor := p.circulation.tracks > nearlyAll*p.tracks // or the pool changes as broadcasts come and go
	isShaken := hasOneSensor && s.circulating() > faintly || s.Caught(s.Slippage.Distrust) > 0.5 && now.drift > swingsFrom*now.tracks
	if p.tracks < 1 { // silence earns no trust
		keep = 1
	} else if isShaken { // that would pass for a better sensor
		now.logSensor = max(now.logSensor, p.logSensor/p.tracks*now.tracks)
	}
	if s.IsSwinging() && now.drift > offTheScale*now.tracks { // its gain may never have shown
		now.logSensor = max(now.logSensor, portable.Log(poorM*poorM)*now.tracks)
	}
	p.circulation.add(now.circulation, keep, s.Repeating())
	p.tracks, p.logSensor, p.accord = float64(keep*p.tracks)+now.tracks, float64(keep*p.logSensor)+now.logSensor, float64(keep*p.accord)+now.accord
	p.drift, p.residual = float64(keep*p.drift)+now.drift, float64(keep*p.residual)+now.residual
	if now.tracks > 0 {
		if p.scans++; p.scans == 1 {
			p.sinceMs, p.firstLogStated = s.NewestMs, logStated/now.tracks
		}
		p.sharpened = portable.Exp(p.firstLogStated - logStated/now.tracks)
		p.slowness = portable.Exp(p.logSensor/p.tracks - logStated/now.tracks)
	}
}

// Filtering returns how surely, from 0 to 1, echoes shake a site's tracks. Errors that only wander, and rounding, jolt position and velocity apart.
// So does a deaf loop's swing, which drowns its echoes, but that makes it drift. Errors that wander give a drift of under 4.
func (p *responses) Filtering() float64 {
	return max(portable.Ramp(p.accord/p.tracks, 0.3, 0.5), deafnessAt(p.slowness)*portable.Ramp(p.drift/p.tracks, 0.3, 0.6), p.runningAway()*portable.Ramp(p.drift/p.tracks, 4, 5))
}

// runningAway returns how surely, from 0 to 1, a site's tracks are slow, and yet drift by more than their own ellipses. That drowns
// the signs of a filter and of a blend. A cautious filter is slow too, but drifts all the less.
func (p *responses) runningAway() float64 {
	return portable.Ramp(p.slowness, 3, 6) * portable.Ramp(p.drift/p.tracks, swingsFrom, 1.5*swingsFrom)
}

// Up to this slowness, lag finds no deafness even once it has allowed for single corrections, which may multiply it by √8.
const plainlyCautious = 12

// deafnessAt returns how surely, from 0 to 1, some slowness is more than caution can explain.
func deafnessAt(slowness float64) float64 {
	const cautious, deaf = 35, 70
	return portable.Ramp(slowness, cautious, deaf)
}

// lag returns the variance by which a track of some slowness and drift may lag beyond its claim, over that claim.
// A lone filter, or a copy of one, has just the gain that it states, however cautious it is. Only a blend of tracks can have less.
// But a loop that is far behind looks like a lone filter too, so nothing excuses more slowness than caution can explain.
// Where old news goes round, the drift counts whatever the slowness seems to be.
// The constants were fitted to random rings and meshes that intersect or multiply. Change them only with a sweep of both kinds.
func (s *Site) lag(signs LoopSigns, slowness, drift float64) float64 {
	const margin, covered, ofResidual, apart = 40, 0.08, 3, 8
	if u := &s.Sluggishness; u.Tracks > 0 { // single corrections measure it too. Old news makes either too small
		slowness = float64(slowness * math.Sqrt(max(1, apart*portable.Ramp(u.Tracks/u.Corrections, 0, float64(apart*slowness)))))
	}
	blending := max(signs.Blending, s.Slippage.Distrust) // a loop that has just begun shrinks its claims long before it seems a blend
	goneRound := blending * math.Sqrt(min(1, ofResidual*slowness*s.Responses.residual/s.Responses.tracks))
	goneRound = max(goneRound, deafnessAt(slowness))
	return margin * max(s.swing(signs.circulating, drift), float64((float64(slowness*slowness)-1)*drift*goneRound)-covered)
}

// UsualLag returns the lag of a site's usual track.
func (s *Site) UsualLag() float64 {
	p := &s.Responses
	if p.tracks == 0 {
		return 0
	}
	return float64(p.Filtering() * s.lag(s.LoopSigns(), p.slowness, p.drift/p.tracks))
}

// lagM2 returns the variance by which one of a site's local tracks may lag beyond its claim. Its own figures count only if they are worse.
func (s *Traits) lagM2(t *Track) float64 {
	const enoughLooks, byChance, ofOwn = 8, 4, 0.3
	p := &s.Site.Responses
	if p.tracks == 0 || t.Report.GrowthM2() <= 0 {
		return 0
	}
	slowness, drift, hasOwn := p.slowness, p.drift/p.tracks, t.response.looks > enoughLooks && t.hasResponded()
	if hasOwn {
		slowness = max(slowness, t.sensorM2S()/statedSensorM2S(t.Report)/byChance)
	}
	if s.LoopSigns == (LoopSigns{}) && s.Site.Slippage.Distrust == 0 && slowness < plainlyCautious { // no drift can then count
		return 0
	}
	if hasOwn {
		own, _ := t.drift()
		drift += float64(ofOwn * max(0, own-drift))
	}
	return s.Site.lag(s.LoopSigns, slowness, drift) * t.Report.ClaimedM2()
}

// Lagging returns how surely, from 0 to 1, a site's own past has shown that its tracks lag.
func (s *Site) Lagging() float64 {
	// These are shares of an honest filter's corrections. An honest relay that slips has more than the first two, and any has more than the rest.
	const smooth, smoother, deaf, deafer = 0.55, 0.45, 0.3, 0.2
	const youngScans = 5 // in which corrections have had no time to add up
	u := &s.Sluggishness
	if u.Corrections >= smooth*u.Tracks {
		return 0
	}
	corrections := u.Corrections / u.Tracks
	filtering := max(s.Surprise.Filtering(), s.Slippage.Distrust) // the first goes only by tracks with no MMSI
	shown := max(u.slipping()*portable.Ramp(corrections, smooth, smoother), filtering*portable.Ramp(corrections, deaf, deafer))
	return shown * s.Multiplying() * portable.Ramp(float64(u.scans), youngScans, 2*youngScans)
}
