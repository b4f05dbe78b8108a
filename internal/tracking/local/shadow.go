package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// A site may pass its neighbour the states of its tracker that it never sends here. No velocity of the copy then matches, and its
// covariance may say anything. But a filter's velocity wanders, so each unsent state lies between two that were sent, and lies nearer
// to them than it does to the copy's own last and next. Two filters of different echoes do not wander alike, at any delay.

// Wander is a local track's recent velocities, the newest first, in marks from some reference.
type Wander struct {
	ageS  [recentMarks]float64
	marks [recentMarks]gaussian.Vector
	Count int
	// rate is the variance that they gain in a second, beyond a steady turn's.
	rate float64
}

// FewestCompared is how many velocities must be compared for a likeness to be more than chance.
const FewestCompared = 10

// A shadow is sought at delays of up to this.
const longestDelayS = 12

// Set takes up a local track's recent velocities.
func (w *Wander) Set(c *copying, reference VelocityMark, nowMs int64) {
	w.Count, w.rate = 0, 0
	tenth := tenthOf(nowMs)
	for k, mark := range &c.Recent {
		ageS := float64(uint16(tenth-c.tenths[k])) / 10
		if mark == (VelocityMark{}) || k > 0 && ageS <= w.ageS[k-1] {
			break
		}
		w.ageS[k], w.marks[k], w.Count = ageS, gaussian.Vector{E: float64(mark[0] - reference[0]), N: float64(mark[1] - reference[1])}, k+1
	}
}

// MeasureRate finds how fast the velocities wander. It follows Set.
func (w *Wander) MeasureRate() {
	for k := 1; k < w.Count-1; k++ {
		miss := w.marks[k].Plus(-1, w.between(k-1, k+1, w.ageS[k])).LengthM2()
		w.rate += miss * (1/(w.ageS[k]-w.ageS[k-1]) + 1/(w.ageS[k+1]-w.ageS[k])) / float64(w.Count-2)
	}
}

// mayMissBy reports whether missAfter may be under some figure at any delay. Two filters of different echoes are mostly beyond
// that after a few velocities.
func (w *Wander) mayMissBy(other *Wander, miss float64) bool {
	const margin = 1.001 // for rounding
	most, oldestS := margin*miss*float64(w.Count), other.ageS[other.Count-1]
	first := 1
	for delayS := 0.0; delayS <= longestDelayS && w.ageS[FewestCompared-1]+delayS <= oldestS; delayS++ {
		for other.ageS[first] < w.ageS[0]+delayS {
			first++
		}
		sum, older := 0.0, first
		for k := 0; k < w.Count && !(sum > most); k++ {
			ageS := w.ageS[k] + delayS
			if ageS > oldestS {
				break
			}
			for other.ageS[older] < ageS {
				older++
			}
			if ageS >= other.ageS[0] {
				sum += w.marks[k].Plus(-1, other.between(older-1, older, ageS)).LengthM2()
			}
		}
		if !(sum > most) {
			return true
		}
	}
	return false
}

// between returns the velocity at some age, on the line through two.
func (w *Wander) between(newer, older int, ageS float64) gaussian.Vector {
	share := (ageS - w.ageS[newer]) / (w.ageS[older] - w.ageS[newer])
	return w.marks[newer].Plus(share, w.marks[older].Plus(-1, w.marks[newer]))
}

// missAfter returns the mean squared way from the velocities that another local track had some seconds earlier, if enough can be compared.
func (w *Wander) missAfter(other *Wander, delayS float64) (miss float64, enough bool) {
	compared, older := 0, 1
	for k := range w.Count {
		ageS := w.ageS[k] + delayS
		for older < other.Count && other.ageS[older] < ageS {
			older++
		}
		if older < other.Count && ageS >= other.ageS[0] {
			miss, compared = miss+w.marks[k].Plus(-1, other.between(older-1, older, ageS)).LengthM2(), compared+1
		}
	}
	return miss / float64(compared), compared >= FewestCompared
}

// Shadow is what one look says of whether a local track wanders as another did.
type Shadow int

// The shadows, from the least to the plainest.
const (
	NoShadow Shadow = iota
	unlikelyShadow
	FaintShadow
	PlainShadow
)

// Shadows says whether a local track wanders as another did some seconds earlier. Half way between two states, a random walk
// is off their mean by a quarter of the variance that it gains from one to the other.
//
// Unless that other is suspected, it does not matter whether a shadow is unlikely or ruled out, which saves most of the work.
func (w *Wander) Shadows(other *Wander, suspected bool) Shadow {
	const byChance, contrast = 1.8, 4
	const seldom, faintContrast, never = 2.5, 2.5, 4 // a copy passes the first two at one look in 50, and the last at one in 500
	if min(w.Count, other.Count) < FewestCompared {
		return unlikelyShadow
	}
	gapS := (other.ageS[other.Count-1] - other.ageS[0]) / float64(other.Count-1)
	if !suspected && !w.mayMissBy(other, seldom*w.rate*gapS/4) {
		return unlikelyShadow
	}
	other.MeasureRate()
	least, most := math.Inf(1), 0.0
	for delayS := 0.0; delayS <= longestDelayS; delayS++ {
		if miss, enough := w.missAfter(other, delayS); enough {
			least, most = min(least, miss), max(most, miss)
		}
	}
	switch usual := min(w.rate, other.rate) * gapS / 4; {
	case least < byChance*usual && contrast*least < most: // errors that are new each time miss alike at any delay
		return PlainShadow
	case least < seldom*usual && faintContrast*least < most:
		return FaintShadow
	case least > never*usual && most > 0:
		return NoShadow
	}
	return unlikelyShadow
}

// MostlyShadows returns the site that over a third of a site's tracks shadow, or none. Its new tracks are likely that one's too.
func (s *Site) MostlyShadows() int {
	stride := len(s.Tracks)/EnoughToPool + 1
	counts := map[int32]int{}
	for k := 0; k < len(s.Tracks); k += stride {
		if c := &s.Tracks[k].Copying; c.Shadowing > 0 {
			if counts[c.Shadowed]++; 3*counts[c.Shadowed]*stride > len(s.Tracks) {
				return int(c.Shadowed)
			}
		}
	}
	return scene.None
}

// HasWandered reports whether a local track has lasted long enough for a shadow to show. A vessel at rest may never give so many velocities.
func (t *Track) HasWandered() bool {
	return t.HasOutlastedShadows() || t.Copying.Recent[recentMarks-1] != VelocityMark{}
}

// HasOutlastedShadows is HasWandered, by a local track's age alone.
func (t *Track) HasOutlastedShadows() bool {
	const lookMs = 3000 // a site may report more often than it looks
	return t.TimeMs-t.SinceMs >= (FewestCompared-1)*int64(max(lookMs, t.GapMs))+longestDelayS*scan.SecondMs
}

// IsPlainlyUnfiltered reports whether a local track can be no filter's. Its first report has no earlier one to have grown from.
func (t *Track) IsPlainlyUnfiltered() bool {
	return t.SeemsUnfiltered() && (t.Claims.SharpestM2 > 0 || t.Report.Filtering() == 0)
}

// SeemsUnfiltered reports whether a local track has the covariance of a fix. Its errors of position
// and speed go together only once it has been reckoned on, and has grown vaguer for that.
func (t *Track) SeemsUnfiltered() bool {
	const grown = 1.1
	return t.Report.ClaimedM2() > grown*float64(t.Claims.SharpestM2) || t.Report.Filtering() == 0
}
