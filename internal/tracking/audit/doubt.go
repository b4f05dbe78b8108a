package audit

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// A shift is safe only on many vessels, with someone to say which side is wrong, and for the offsets that it knows. Widening is
// always safe. So whatever distortion a site's peers make likely, if only on one vessel, is held against all its reports: each gains
// dd', where d is what its shift leaves of that distortion. Where nothing says which of two feeds is wrong, both are widened.

// Doubt is the distortions that a site may have.
type Doubt struct {
	// Distortions has one of each shape that is likely enough, and Weights is beside it.
	Distortions [len(radarShapes)]Distortion
	Weights     [len(radarShapes)]float64
	Mast        Mast
	// Odds sums the recent evidence for any distortion.
	Odds float64
	// LeftS is for how long it holds against the evidence; 0 if there is no doubt. A fault that has stopped may begin again.
	LeftS float64
	// Plain means that association allows for it too. Until then it might join two vessels, so only fusion does.
	Plain bool
	// Contested means that it rests on one feed, which may as well be the distorted one.
	Contested bool
	// Inherited means that it is that of a site whose tracks this one may be passing on.
	Inherited bool
}

// Doubts reports whether the site may be distorted.
func (c *Correction) Doubts() bool { return c.Doubt.LeftS > 0 }

// DoubtAt returns what is added to the covariance of a report that has been shifted so far, and now lies at a point.
func (c *Correction) DoubtAt(p *gaussian.Point, shift gaussian.Vector, scale geo.Scale) (spread gaussian.Plane) {
	at := basisAt(p, c.Doubt.Mast, scale)
	for k, weight := range c.Doubt.Weights {
		if weight > 0 {
			d := at.of(&c.Doubt.Distortions[k]).Plus(1, shift)
			spread = spread.Plus(weight, gaussian.Outer(d.E, d.N))
		}
	}
	if c.Doubt.Contested {
		spread = spread.Plus(1, gaussian.Outer(shift.E, shift.N))
	}
	return spread
}

func (d *Doubt) likeliest() *Distortion {
	return &d.Distortions[slices.Index(d.Weights[:], slices.Max(d.Weights[:]))]
}

// mayBeDistorted reports whether the search is worth its time. It is not for a site that agrees with several feeds on many vessels.
func (e *examination) mayBeDistorted() bool {
	return e.next.Sparse || e.next.Quarrels || e.lostMany || e.site.Unproven || e.site.corrects() || e.site.Doubts() || e.site.Doubt.Odds > 0
}

// charge is what one look has against a site.
type charge struct {
	each    []explanation
	best    explanation
	mast    Mast
	verdict verdict
}

// doubt weighs one more look's evidence that the site is distorted.
func (e *examination) doubt() {
	// Looks are far from independent, and the search has several shapes to choose from.
	const perLook, freeOdds, enough, most = 0.3, 2, 2.5, 5
	d, all := &e.next.Doubt, e.compareWithPeers()
	c := e.chargeByPeers(all)
	if twins := e.chargeByTwins(); twins.best.logOdds > max(c.best.logOdds, 0) {
		c = twins
	}
	d.Odds = max(0, min(most, d.Odds+float64(perLook*(c.best.logOdds-freeOdds))))
	if d.Odds >= enough && c.best.logOdds > freeOdds {
		d.confirm(&c)
	} else if e.site.Doubts() && !d.Inherited {
		all.turnAbout(d.Mast)
		d.review(all.gain(d.likeliest()), c.verdict)
	}
}

func (e *examination) chargeByPeers(all comparisons) charge {
	c := charge{mast: e.pivot()}
	all.turnAbout(c.mast)
	if c.each, c.best = all.explain(shapesOf(e.site)); c.best.logOdds > 0 {
		c.verdict = e.blame(all, &c.best)
	}
	if c.verdict == acquitted {
		c.best.logOdds = min(0, c.best.logOdds)
	}
	return c
}

// chargeByTwins looks for a radar whose distortion has a relay report some vessels twice. Its peers cannot show that, since they bear
// out its sound tracks as much as they contradict the rest; and there may be none outside its loop.
func (e *examination) chargeByTwins() (worst charge) {
	const perTrack, forCommonness = 0.15, 2 // log odds: each track without a twin speaks against it a little
	masts := e.relayedMasts()
	if len(masts) == 0 {
		return worst
	}
	all, tried := e.compareWithItself()
	for _, mast := range masts {
		c := charge{mast: mast, verdict: unresolved}
		all.turnAbout(mast)
		c.each, c.best = all.explain(twinShapes)
		for k := range c.each {
			c.each[k].logOdds -= forCommonness + float64(perTrack*float64(tried))
		}
		if c.best.logOdds -= forCommonness + float64(perTrack*float64(tried)); c.best.logOdds > worst.best.logOdds {
			worst = c
		}
	}
	return worst
}

// relayedMasts returns those of the radars whose tracks the site may be passing on, with its own. It returns none if the site is no relay.
func (e *examination) relayedMasts() (masts []Mast) {
	relays := false
	for place := range e.Sites {
		other := &e.Sites[place]
		if !e.areKin(e.place, int32(place)) {
			continue
		}
		relays = relays || other.Mast != e.site.Mast
		if other.Kind == coast.Radar && len(masts) < maxMasts && !slices.Contains(masts, other.Mast) {
			masts = append(masts, other.Mast)
		}
	}
	if !relays {
		return nil
	}
	return masts
}

func shapesOf(site *Site) []shape {
	switch site.Kind {
	case coast.Radar:
		return radarShapes[:]
	case coast.Camera:
		return cameraShapes
	}
	return receiverShapes
}

// confirm takes up a charge. An explanation that is much less likely than the best still gets weight, to be on the safe side.
func (d *Doubt) confirm(c *charge) {
	const earnedS, longestS, plainOdds, leastWeight = 4, 150, 12, 0.1
	if d.Inherited {
		*d = Doubt{Odds: d.Odds}
	}
	*d = Doubt{
		Mast: c.mast, Odds: d.Odds, LeftS: min(longestS, d.LeftS+earnedS),
		Plain: c.verdict != unresolved && (d.Plain || c.best.logOdds > plainOdds), Contested: c.verdict != convicted,
	}
	for k, each := range c.each {
		if weight := portable.Exp((each.logOdds - c.best.logOdds) / 2); weight >= leastWeight {
			d.Distortions[k], d.Weights[k] = each.Distortion, weight
		}
	}
}

// review lets a doubt run out while a look speaks against it. Vessels that cannot show it, as those at rest cannot show a clock, say nothing.
func (d *Doubt) review(gain float64, v verdict) {
	const refuted = -2
	if gain < refuted || gain > -refuted && v == acquitted {
		d.Plain, d.LeftS = false, d.LeftS-1
	}
}

// age lets a second pass. With no evidence either way, a doubt lasts twenty times as long as against it.
func (d *Doubt) age() {
	const silentS = 0.05
	if d.LeftS -= silentS; d.LeftS <= 0 || d.Inherited {
		*d = Doubt{Odds: d.Odds}
	}
}

// inheritDoubts gives each site that has no doubt of its own that of one whose tracks it may be passing on.
func inheritDoubts(second *Second, records []Record) {
	for from := range int32(len(records)) {
		if source := &records[from]; !source.Doubts() || source.Doubt.Inherited {
			continue
		}
		for to := range int32(len(records)) {
			if heir := &records[to]; !heir.Doubts() && second.areKin(from, to) {
				odds := heir.Doubt.Odds
				heir.Doubt = records[from].Doubt
				heir.Doubt.Odds, heir.Doubt.Inherited = odds, true
			}
		}
	}
}

// verdict says whose fault a disagreement is.
type verdict int

const (
	acquitted verdict = iota
	contested
	unresolved // the tracks must not be joined: they may be two vessels, or a false broadcast and its echo
	convicted
)

// blame puts a distortion to the peers' vote. If one feed alone bears it out, the simpler explanation stands:
// one bearing at the one mast is a bearing and a translation at the other.
func (e *examination) blame(all comparisons, own *explanation) verdict {
	const wholeVote, severalFeeds, decisive = 4, 1.5, 5
	gains := make([]float64, len(e.Sites))
	for k := range all {
		gains[all[k].peer] += all[k].gain(&own.Distortion)
	}
	with, against := e.votes(gains, wholeVote, own), e.votes(gains, -wholeVote, own)
	switch {
	case against > 0.75*with:
		return acquitted
	case with >= severalFeeds:
		return convicted
	}
	accuser := int32(slices.Index(gains, slices.Max(gains)))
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
	case ours.logOdds > theirs.logOdds+decisive:
		return convicted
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
