package audit

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// A clock that is a few seconds off moves a ship by less than a distant radar's error, and by many times a fix's. No one look at a
// few vessels shows that, but it keeps its sign, and the radar's errors do not. So the looks are pooled. The site is widened along
// each vessel's course, by degrees as the evidence grows, and never moved.

// Lateness is a least-squares fit of a site's clock offset, pooled over some seconds.
type Lateness struct {
	Precision, Pull, Seconds float64
	LookedS                  int // the time of the last look
}

// offsetS returns the fit, and how far from 0 to 1 it is held against the site.
func (l *Lateness) offsetS() (seconds, share float64) {
	const alikeS = 8              // for which a tracker's errors last
	const faint, plain = 1.8, 2.8 // sigmas
	const harmlessS = 0.5
	if math.Abs(l.Pull) <= harmlessS*l.Precision {
		return 0, 0
	}
	seconds = l.Pull / l.Precision
	sigmas := float64(math.Abs(seconds) * math.Sqrt(l.Precision/l.Seconds*(1+float64(l.Seconds/alikeS))))
	if !(sigmas > faint && math.Abs(seconds) < 2*prior[clock]) {
		return 0, 0
	}
	return seconds, min(1, (sigmas-faint)/(plain-faint))
}

func (l *Lateness) holds() bool {
	_, share := l.offsetS()
	return share > 0
}

// at returns what is added to the covariance of a report.
func (l *Lateness) at(p *gaussian.Point) gaussian.Plane {
	seconds, share := l.offsetS()
	return gaussian.Plane{}.Plus(share, gaussian.Outer(seconds*p.Ve, seconds*p.Vn))
}

// note takes in one look's samples, which stand for the seconds since the last. Without a vessel under way, the fit fades only slowly.
func (l *Lateness) note(samples []sample, timeS int) {
	const pooledS, inSilenceS, forgottenS = 20, 200, 0.5
	seconds := float64(max(1, min(timeS-l.LookedS, RoundS)))
	if l.LookedS == 0 {
		seconds = 1
	}
	precision, pull := fitClock(samples)
	keep := 1 - seconds/pooledS
	if !(precision > 0 && precision+math.Abs(pull) < math.MaxFloat32) {
		precision, pull, seconds, keep = 0, 0, 0, 1-seconds/inSilenceS
	}
	l.Precision, l.Pull = float64(keep*l.Precision)+float64(seconds*precision), float64(keep*l.Pull)+float64(seconds*pull)
	if l.Seconds, l.LookedS = float64(keep*l.Seconds)+seconds, timeS; l.Seconds < forgottenS {
		*l = Lateness{}
	}
}

// fitClock returns the normal equation of a clock offset: precision · offset = pull.
func fitClock(samples []sample) (precision, pull float64) {
	const cauchy = 20 // a vessel may be wrongly paired
	for k := range samples {
		s := &samples[k]
		if effect := s.clockEffect(); effect != (gaussian.Vector{}) {
			within := s.reference.cov.Position().Plus(1, s.cov.Position()).Inverse()
			weight := 1 / (1 + within.Quadratic(s.offset.E, s.offset.N)/cauchy)
			x, y := within.Times(weight*effect.E, weight*effect.N)
			precision, pull = precision+float64(x*effect.E)+float64(y*effect.N), pull+float64(x*s.offset.E)+float64(y*s.offset.N)
		}
	}
	return precision, pull
}
