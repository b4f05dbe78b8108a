package audit

import (
	"math"
	"slices"
)

// A loop that multiplies only a little reads hardly above 1, as an honest sensor may. But an honest relay reads well below an
// honest sensor, since whatever it passes on has been intersected or has aged. So relays are held to more, over a longer time.

// usualRatio is the slow mean of a site's ratio of disagreement to claim, over so many seconds.
type usualRatio struct{ Mean, Seconds float64 }

func (u usualRatio) after(ratio float64) usualRatio {
	const rememberedS, most = 8, 1.5 // a larger one is caught at once, and is not held against the site once it is mended
	seconds := min(u.Seconds+1, rememberedS)
	return usualRatio{u.Mean + (min(ratio, most)-u.Mean)/seconds, seconds}
}

// overcounts reports whether the site passes on others' tracks, and disagrees with the rest clearly more than is usual on its coast.
func (e *examination) overcounts() bool {
	const fewestS, least, aboveMiddle, sigmas, byKin = 5, 0.92, 1.05, 2, 0.15
	usual := e.next.Usual
	if e.hasInflatedKin() {
		usual.Mean += byKin
	}
	if usual.Seconds < fewestS || usual.Mean < least || !e.isRelay() {
		return false
	}
	var means []float64
	for place := range e.Sites {
		if other := e.Sites[place].Usual; other.Seconds > 0 {
			means = append(means, other.Mean)
		}
	}
	slices.Sort(means)
	vessels := float64(len(e.Scene.Sites[e.place].Sources))
	return usual.Mean > max(least, float64(aboveMiddle*means[len(means)/2])+sigmas/math.Sqrt(vessels))+e.confusion()+e.allowance()
}

// allowance is what a receiver may read above any limit, since its fixes are likelier to be right than confused witnesses,
// until it or its kin are found overconfident. It is not taken off what it reads, which is the measure of the confusion.
func (e *examination) allowance() float64 {
	if e.site.rotates() || e.hasInflatedKin() {
		return 0
	}
	return e.confusion()
}

// confusion returns what a sharp site is allowed for the faults of its witnesses, since vague radars that confuse neighbours
// make it read high. Satellite fixes are of known quality, so the best receiver shows by how much.
func (e *examination) confusion() float64 {
	const low, most = 0.55, 0.12
	receivers, excess := 0, most
	for place := range e.Sites {
		if other := &e.Sites[place]; !other.rotates() && other.Usual.Seconds > 0 {
			receivers, excess = receivers+1, min(excess, other.Usual.Mean-low)
		}
	}
	if receivers < 2 {
		return 0
	}
	return float64(2 * max(0, excess))
}

// hasInflatedKin reports whether the site, or one whose tracks it may be passing on, has been found overconfident.
func (e *examination) hasInflatedKin() bool {
	for place := range e.Sites {
		if e.Sites[place].Inflation > 0 && e.Scene.Likeness.Relate(e.place, int32(place)) {
			return true
		}
	}
	return false
}

// isRelay reports whether the site's tracks are like those of a site of another kind, which no shared sensor explains.
func (e *examination) isRelay() bool {
	for place := range e.Sites {
		if e.Sites[place].Kind != e.site.Kind && e.Scene.Likeness.Relate(e.place, int32(place)) {
			return true
		}
	}
	return false
}
