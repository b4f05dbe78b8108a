package audit

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// charge is what one look has against a site.
type charge struct {
	each    []explanation
	best    explanation
	mast    Mast
	verdict verdict
	// general means that enough unrelated vessels show the best explanation for it to be the site's doing, and not theirs.
	general bool
	pair    Pair // that speaks most for it
}

func shapesOf(site *Site) []shape {
	switch {
	case !site.rotates():
		return receiverShapes
	case site.Kind == coast.Camera:
		return cameraShapes
	}
	return radarShapes[:]
}

func (e *examination) chargeByPeers(all comparisons) charge {
	c := charge{mast: e.pivot()}
	all.turnAbout(c.mast)
	if c.each, c.best = all.explain(shapesOf(e.site)); c.best.logOdds > 0 && !e.onlyPassesOn() {
		c.verdict, c.general = e.blame(all, &c.best), all.isGeneral(&c.best.Distortion)
		c.general = c.general && (c.verdict != contested || !all.mayBeOneFormation(&c.best.Distortion))
		c.pair = e.likeliestPair(all, &c.best.Distortion)
		e.cleared = c.verdict == acquitted && e.isWordAgainstWord() || c.verdict == unresolved && c.best.isTranslation()
	}
	if c.verdict == acquitted {
		c.best.logOdds = min(0, c.best.logOdds)
	} else if !e.site.rotates() && c.best.Distortion[clock] == 0 { // its fixes may be spoofed instead, so they are widened and never moved
		c.verdict = unresolved
	}
	return c
}

// isGeneral reports whether two unrelated vessels show a distortion, beyond those that contradict it. Vessels in formation or on one row
// of moorings keep equal distances by design, and each site may see one file of them. But no design puts two vessels in one place.
func (all comparisons) isGeneral(d *Distortion) bool {
	const telling, inFormation, perObjection, enough = 1, 0.3, 1.5, 1.8
	var witnesses comparisons
	vessels := 0.0
	for k := range all {
		c := &all[k]
		switch gain := c.gain(d); {
		case gain > telling && slices.ContainsFunc(witnesses, c.keepsStationWith):
			vessels += float64(inFormation * c.say)
		case gain > telling:
			witnesses, vessels = append(witnesses, *c), vessels+c.say
		case gain < -telling && c.hasCounterpartOnIt():
			vessels -= float64(perObjection * c.say)
		}
	}
	return vessels >= enough
}

// mayBeOneFormation reports whether all the vessels that show a distortion are under way together. If it is also one site's word
// against another's, each may see one file of a formation, and to join their tracks would hide half of it.
func (all comparisons) mayBeOneFormation(d *Distortion) bool {
	const telling, scatterMps = 1, 2 // which allows for the noise of young tracks
	var sum gaussian.Vector
	var count, squares float64
	for k := range all {
		if c := &all[k]; c.gain(d) > telling {
			sum, squares, count = sum.Plus(1, gaussian.Vector{E: c.point.Ve, N: c.point.Vn}), squares+c.point.Speed2(), count+1
		}
	}
	count = max(1, count)
	common2 := sum.LengthM2() / (count * count)
	const restingShare, fewestResting, ofTheSpeed = 0.2, 2, 1. / 3
	resting := 0.
	for k := range all {
		if c := &all[k]; c.point.Speed2() < ofTheSpeed*ofTheSpeed*common2 && c.gain(d) > telling {
			resting++
		}
	}
	return common2 > 1 && resting < max(fewestResting, restingShare*count) && squares/count-common2 < scatterMps*scatterMps
}

// carriersOf returns the sites that may pass on a distorted site's tracks: its kin, and those that often have a track just
// where it wrongly puts one. The latter need not seem alike, since the distortion may part all their other tracks from its own.
func (e *examination) carriersOf(all comparisons, c *charge) (carriers []int32) {
	const fewest, share, crowd = 2, 0.2, 3
	all.turnAbout(c.mast)
	copied, compared := make([]float64, len(e.Sites)), make([]float64, len(e.Sites))
	for k := range all {
		if compared[all[k].peer]++; len(all[k].counterparts) <= crowd && all[k].hasCounterpartOnIt() && all[k].parts(&c.best.Distortion) {
			copied[all[k].peer]++
		}
	}
	for place := range int32(len(e.Sites)) {
		caught := c.verdict >= outargued && copied[place] >= max(fewest, share*compared[place])
		if place != e.place && (caught || e.copiers[place] || e.areKin(e.place, place)) {
			carriers = append(carriers, place)
		}
	}
	return carriers
}

// chargeByTwins looks for a radar whose distortion has a relay report some vessels twice. Its peers cannot show that, since they bear
// out its sound tracks as much as they contradict the rest; and there may be none outside its loop.
func (e *examination) chargeByTwins() (worst charge) {
	const perTrack, forCommonness = 0.2, 2 // log odds: each track without a twin speaks against it a little
	if !e.mayRelay() {
		return worst
	}
	all, tried := e.compareWithItself()
	e.twins = all
	sources, against := make([]int32, len(all)), forCommonness+float64(perTrack*float64(tried))
	for k := range all {
		sources[k] = all[k].source
	}
	for _, mast := range e.mastsOf(sources) {
		c := charge{mast: mast, verdict: unresolved}
		all.turnAbout(mast)
		c.each, c.best = all.explain(twinShapes)
		for k := range c.each {
			c.each[k].logOdds -= against
		}
		if c.best.logOdds -= against; c.best.logOdds > worst.best.logOdds {
			worst = c
		}
	}
	return worst
}

// mayRelay reports whether the site has kin on another mast.
func (e *examination) mayRelay() bool {
	for place := range int32(len(e.Sites)) {
		if e.Sites[place].Mast != e.site.Mast && (e.copiers[place] || e.areKin(e.place, place)) {
			return true
		}
	}
	return false
}

// verdict says whose fault a disagreement is.
type verdict int

const (
	acquitted verdict = iota
	contested
	unresolved // the tracks must not be joined: they may be two vessels, or a false broadcast and its echo
	outargued  // one feed accuses it, and its fault is the far simpler explanation
	convicted
)

// blame puts a distortion to the peers' vote.
func (e *examination) blame(all comparisons, own *explanation) verdict {
	const wholeVote, severalFeeds = 4, 1.5
	gains := make([]float64, len(e.Sites))
	for k := range all {
		gains[all[k].peer] += all[k].gain(&own.Distortion)
	}
	for peer := range gains {
		if site := &e.Sites[peer]; !site.Own.Contested && (site.registered() || site.Own.isPlain()) { // it may have been moved onto the wrong one
			gains[peer] = min(0, gains[peer])
		}
	}
	with, against := e.votes(gains, wholeVote, own), e.votes(gains, -wholeVote, own)
	switch {
	case against >= 0.75*with:
		return acquitted
	case with >= severalFeeds:
		return convicted
	}
	return e.blameOneOfTwo(all, int32(slices.Index(gains, slices.Max(gains))))
}

// blameOneOfTwo lets the simpler explanation stand: one bearing at the one mast is a bearing and a translation at the other.
func (e *examination) blameOneOfTwo(all comparisons, accuser int32) verdict {
	const decisive, upheld = 8, 4 // log odds
	shared := slices.DeleteFunc(slices.Clone(all), func(c comparison) bool { return c.peer != accuser })
	_, ours := shared.explain(shapesOf(e.site))
	peer, shapes, tie := &e.Sites[accuser], shapesOf(&e.Sites[accuser]), contested
	shared.turnAbout(peer.Mast)
	if !peer.rotates() {
		shapes = []shape{lateness, translation}
	}
	_, theirs := shared.explain(shapes)
	if !peer.rotates() && theirs.Distortion[clock] == 0 {
		tie = unresolved
	}
	switch {
	case theirs.logOdds > ours.logOdds+decisive:
		return acquitted
	case ours.logOdds > theirs.logOdds+decisive, e.site.isConvicted() && ours.logOdds > theirs.logOdds+upheld:
		return outargued
	}
	return tie
}

// votes counts the feeds whose gain has the sign of a whole vote's, each up to one. Receivers are one feed, unless a clock is in question.
func (e *examination) votes(gains []float64, whole float64, of *explanation) (votes float64) {
	var voters []int32
	for peer, gain := range gains {
		if gain/whole > 0 {
			voters = append(voters, int32(peer))
		}
	}
	ofClock := of.Distortion == Distortion{clock: of.Distortion[clock]}
	for _, a := range voters {
		copies := 0.0
		for _, b := range voters {
			if e.areKin(a, b) || !ofClock && !e.Sites[a].rotates() && !e.Sites[b].rotates() {
				copies++
			}
		}
		votes += min(1, gains[a]/whole) / copies
	}
	return votes
}
