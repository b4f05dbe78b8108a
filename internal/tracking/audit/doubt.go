package audit

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// Registration is safe only on many vessels, with someone to say which side is wrong, and for the offsets that it knows. Widening is
// always safe. So whatever distortion a site's peers make likely, if only on one vessel, is held against all its reports: each gains
// dd', where d is what its shift leaves of that distortion. Where nothing says which of two feeds is wrong, both are widened.
//
// Only fusion widens so, since association would join a site's own neighbouring tracks. Once a distortion is plain, the tracks are
// moved instead, so that they meet their peers': all the way, or half of it if the peer is as likely to be wrong. They stay wide.

// Doubt is the distortions that a site's tracks may have.
type Doubt struct {
	// Distortions has one of each shape that is likely enough, and Weights is beside it.
	Distortions [len(radarShapes)]Distortion
	Weights     [len(radarShapes)]float64
	Mast        Mast
	// Odds sums the recent evidence for any distortion.
	Odds float64
	// LeftS is for how long it holds against the evidence; 0 if there is no doubt. A fault that has stopped may begin again.
	LeftS float64
	// PlainS is for how long the evidence is strong enough for association to act on it.
	PlainS int
	// Contested means that the tracks may as well be sound.
	Contested bool
	// OnOneWord means that only one feed says that they are not. A hostile site can make its only peer seem out of line.
	OnOneWord bool
	// Pair is the two tracks that it mainly rests on, if no unrelated vessel has borne it out.
	Pair Pair
}

const (
	mostOdds = 5
	// Each look that confirms a doubt makes it last longer, so one that came by chance is soon gone.
	earnedS, longestS = 4, 150
)

func (d *Doubt) holds() bool { return d.LeftS > 0 }

func (d *Doubt) isPlain() bool { return d.PlainS > 0 }

func (d *Doubt) isOpen() bool { return d.holds() || d.Odds > 0 }

func (d *Doubt) likeliest() *Distortion {
	return &d.Distortions[slices.Index(d.Weights[:], slices.Max(d.Weights[:]))]
}

// at returns Σ w dd' for a report that has been shifted so far, and now lies at a point.
func (d *Doubt) at(p *gaussian.Point, shift gaussian.Vector, scale geo.Scale) (spread gaussian.Plane) {
	basis := basisAt(p, d.Mast, scale)
	for k, weight := range d.Weights {
		if weight > 0 {
			left := basis.of(&d.Distortions[k]).Plus(1, shift)
			spread = spread.Plus(weight, gaussian.Outer(left.E, left.N))
		}
	}
	if d.Contested {
		spread = spread.Plus(1, gaussian.Outer(shift.E, shift.N))
	}
	return spread
}

// realign moves a report, which has been shifted so far, to where a plain doubt puts it. It returns by how much. A registration
// that agrees is left alone, since it rests on more.
func (d *Doubt) realign(p *gaussian.Point, cov *gaussian.Matrix, shift gaussian.Vector, scale geo.Scale) (further gaussian.Vector) {
	const agreeing = 4 // a squared distance
	basis, share := basisAt(p, d.Mast, scale), 1.0
	if d.Contested {
		share = 0.5
	}
	further = further.Plus(-share, basis.of(d.likeliest())).Plus(-1, shift)
	if !d.Contested && shift != (gaussian.Vector{}) && cov.Position().Distance(further.E, further.N) < agreeing {
		return gaussian.Vector{}
	}
	p.Move(further, scale)
	return further
}

// Doubts reports whether the site's tracks may be distorted.
func (c *Correction) Doubts() bool { return c.Own.holds() || c.Carried.holds() || c.Lateness.holds() }

// Doubted returns what is added to the covariance of a report that Apply has shifted so far. A relay's tracks are of two kinds, which
// no shift can bring together, so what it plainly carries is for association too. The rest is for fusion alone.
func (c *Correction) Doubted(p *gaussian.Point, shift gaussian.Vector, scale geo.Scale) (joining, rest gaussian.Plane) {
	if c.Own.holds() {
		rest = c.Own.at(p, shift, scale)
	}
	if !c.registered() && !c.Own.isPlain() {
		rest = rest.Plus(1, c.Lateness.at(p))
	}
	if c.isConvicted() && !c.registered() {
		// The report's own place stays within two sigmas, since a few vessels may mislead. Within one, if none would show a repair, or the accuser may lie.
		odds := 1.0
		if !c.Own.OnOneWord {
			odds -= float64(0.75 * c.Own.Odds / mostOdds)
		}
		rest = rest.Plus(odds, gaussian.Outer(shift.E, shift.N))
	}
	switch d := &c.Carried; {
	case !d.holds(), c.IsMixed() && c.Mixture.Mast == d.Mast: // it is widened for that already
	case d.isPlain():
		joining = d.at(p, shift, scale)
	default:
		rest = rest.Plus(1, d.at(p, shift, scale))
	}
	if c.Carried.holds() {
		// A fit to tracks of two kinds, or about the wrong mast, may have the size of the distortion and not its direction.
		const across = 0.1
		all := joining.Plus(1, rest)
		rest = rest.Plus(across, gaussian.Round(all.EE+all.NN))
	}
	return joining, rest
}

// Displacement returns the way by which all the site's tracks seem to be out, if they are left where it puts them.
func (c *Correction) Displacement() gaussian.Vector {
	if !c.Own.holds() || c.Own.isPlain() {
		return gaussian.Vector{}
	}
	d := c.Own.likeliest()
	return gaussian.Vector{E: d[eastward], N: d[northward]}
}

// hasDisplacedFixes reports whether unrelated vessels show that of a receiver. It is then no witness, or the radars would be fitted to it.
func (s *Site) hasDisplacedFixes() bool {
	return s.Own.holds() && !s.rotates() && s.Own.Pair == Pair{} && s.Own.likeliest().isTranslation()
}

// IsContested reports whether the site plainly disagrees with another feed, and nothing says which is wrong.
func (c *Correction) IsContested() bool { return c.Own.isPlain() && c.Own.Contested }

// IsLeftApart reports whether the site seems to disagree with another feed, and its tracks are not moved to meet that one's.
func (c *Correction) IsLeftApart() bool { return c.Own.holds() && c.Own.Contested && !c.Own.isPlain() }

// MayBeFramed reports whether the site is moved on one feed's word.
func (c *Correction) MayBeFramed() bool { return c.Own.isPlain() && c.Own.OnOneWord }

// IsRegisteredOnOneWord reports whether the site's offsets rest on one other radar or camera, which may as well be the wrong one.
func (r *Record) IsRegisteredOnOneWord() bool { return r.Unproven && r.registered() }

// IsRealigned reports whether the site's tracks are moved on a doubt alone.
func (c *Correction) IsRealigned() bool { return c.Own.isPlain() && !c.registered() }

func (c *Correction) isConvicted() bool { return c.Own.isPlain() && !c.Own.Contested }

// HasGhosts reports whether the site is known to have displaced tracks beside sound ones.
func (c *Correction) HasGhosts() bool { return c.IsMixed() || c.Carried.isPlain() }

// Carries reports whether the site seems to pass on distorted tracks from a mast. Once those are corrected at their source, the two no longer seem alike.
func (c *Correction) Carries(mast Mast) bool {
	return c.Carried.holds() && c.Carried.Mast == mast || c.IsMixed() && c.Mixture.Mast == mast
}

// CarriesAny reports whether there is any such mast.
func (c *Correction) CarriesAny() bool { return c.Carried.holds() || c.IsMixed() }

// mayBeDistorted reports whether the search is worth its time. It is not for a site that agrees with several feeds on many vessels.
func (e *examination) mayBeDistorted() bool {
	return e.next.Sparse || e.next.Quarrels || e.lostMany || e.site.Unproven || e.site.corrects() || e.site.isInDoubt()
}

func (c *Correction) isInDoubt() bool {
	return c.Own.isOpen() || c.Carried.isOpen() || c.Lateness.holds()
}

// doubt weighs one more look's evidence that the site is distorted, or passes on the tracks of one that is.
func (e *examination) doubt() {
	all := e.compareWithPeers()
	if own, c := &e.next.Own, e.chargeByPeers(all); own.weigh(&c) {
		e.carriers = e.carriersOf(all, &c)
	} else if own.holds() {
		all.turnAbout(own.Mast)
		own.review(all, c.verdict)
		e.followPair(own)
	}
	c, told := e.chargeByTwins(), e.next.Carried
	if e.hasTwins = e.next.Carried.weigh(&c); told.isPlain() { // the radar's own peers have said more surely
		told.Odds = e.next.Carried.Odds
		e.next.Carried = told
	}
}

// weigh adds a charge to the evidence, and reports whether that has confirmed it.
func (d *Doubt) weigh(c *charge) bool {
	// Looks are far from independent, and the search has several shapes to choose from.
	const perLook, freeOdds, enough = 0.3, 2, 2.5
	d.Odds = max(0, min(mostOdds, d.Odds+float64(perLook*(c.best.logOdds-freeOdds))))
	if d.Odds < enough || c.best.logOdds <= freeOdds {
		return false
	}
	d.confirm(c)
	return true
}

// confirm takes up a charge. An explanation that is much less likely than the best still gets weight, to be on the safe side.
func (d *Doubt) confirm(c *charge) {
	const plainOdds, plainS, leastWeight = 12, 12, 0.1
	plain := c.verdict != unresolved && c.best.isPlausible() && (c.best.logOdds > plainOdds && c.general || d.isPlain() && d.Mast == c.mast)
	restsOnPair := !c.general && (!d.holds() || d.Pair != Pair{})
	*d = Doubt{Mast: c.mast, Odds: d.Odds, LeftS: min(longestS, d.LeftS+earnedS), Contested: c.verdict < outargued, OnOneWord: c.verdict == outargued}
	if restsOnPair {
		d.Pair = c.pair
	}
	if plain {
		d.PlainS = plainS
	}
	for k, each := range c.each {
		if weight := portable.Exp((each.logOdds - c.best.logOdds) / 2); weight >= leastWeight {
			d.Distortions[k], d.Weights[k] = each.Distortion, weight
		}
	}
}

// review lets a doubt run out as far as a look speaks against it, and each less likely shape with it.
// Vessels that cannot show a shape, as those at rest cannot show a clock, say nothing of it.
func (d *Doubt) review(all comparisons, v verdict) {
	const telling, kept = 2, 0.97
	likeliest := d.likeliest()
	for k := range d.Weights {
		if d.Weights[k] > 0 && &d.Distortions[k] != likeliest && all.gain(&d.Distortions[k]) < -telling {
			d.Weights[k] *= kept
		}
	}
	switch gain := all.gain(likeliest); {
	case gain < -telling || gain > telling && v == acquitted:
		d.PlainS = 0
		d.age(1)
	case gain < 0:
		d.age(float64(-gain / telling))
	}
}

// age takes some seconds off a doubt.
func (d *Doubt) age(seconds float64) {
	if d.LeftS -= seconds; d.LeftS <= 0 {
		*d = Doubt{Odds: d.Odds}
	}
}

// ageDoubts lets a second pass. A site's own fault is not mended by its shared vessels' sailing away, so that doubt hardly fades.
func (c *Correction) ageDoubts() {
	const ownS, carriedS = 0.05, 0.5
	c.Carried.PlainS = max(0, c.Carried.PlainS-1)
	c.Own.age(ownS)
	c.Carried.age(carriedS)
}

// carryDoubts hands each doubt that has just been confirmed on to the sites that have the same tracks.
func carryDoubts(cases []examination, records []Record) {
	for from := range cases {
		e := &cases[from]
		for to := range int32(len(cases)) {
			heir, doubt := &cases[to], &e.next.Carried
			if e.hasTwins && (heir.site.Mast == doubt.Mast || e.areKin(e.place, to) && heir.hasTwinsAt(doubt)) {
				records[to].carry(*doubt)
			}
		}
	}
	for from := range cases {
		e := &cases[from]
		for _, to := range e.carriers {
			if e.site.rotates() == cases[to].site.rotates() || cases[to].hasTwinsAt(&e.next.Own) || e.copiers[to] {
				records[to].carry(e.next.Own)
			}
		}
	}
}

// hasTwinsAt reports whether a site has some vessels twice, at another's distortion. Being its kin is not enough: every receiver
// is like any relay of broadcasts, and a relay is like the sound sites whose tracks it passes on.
func (e *examination) hasTwinsAt(d *Doubt) bool {
	const telling = 3
	e.twins.turnAbout(d.Mast)
	gain := e.twins.gain(d.likeliest())
	return gain > telling || gain > 0 && e.site.Carried.holds() && e.site.Carried.Mast == d.Mast
}

// carry takes up another site's doubt, unless it is only this site's own come back, or a plainer one is held.
func (r *Record) carry(d Doubt) {
	if r.Own.isPlain() && r.Own.Mast == d.Mast || r.Carried.isPlain() && !d.isPlain() {
		return
	}
	d.Odds, d.LeftS, d.Contested = r.Carried.Odds, min(longestS, r.Carried.LeftS+earnedS), true
	r.Carried = d
}
