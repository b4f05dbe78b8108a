package audit

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// A shift is safe only on many vessels, with someone to say which side is wrong, and for the offsets that it knows. Widening is
// always safe. So whatever distortion a site's peers make likely, if only on one vessel, is held against all its reports: each gains
// dd', where d is what its shift leaves of that distortion. Where nothing says which of two feeds is wrong, both are widened.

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
	// Plain means that association allows for it too. Until then it might join two vessels, so only fusion does.
	Plain bool
	// Contested means that the tracks may as well be sound.
	Contested bool
}

func (d *Doubt) holds() bool { return d.LeftS > 0 }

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

// Doubts reports whether the site's tracks may be distorted.
func (c *Correction) Doubts() bool { return c.Own.holds() || c.Carried.holds() }

// Doubted returns what fusion adds to the covariance of a corrected report, for the doubts that Apply has left out.
func (c *Correction) Doubted(p *gaussian.Point, shift gaussian.Vector, scale geo.Scale) gaussian.Plane {
	return c.doubted(false, p, shift, scale)
}

func (c *Correction) doubted(plain bool, p *gaussian.Point, shift gaussian.Vector, scale geo.Scale) (spread gaussian.Plane) {
	if c.Own.holds() && c.Own.Plain == plain {
		spread = c.Own.at(p, shift, scale)
	}
	if d := &c.Carried; d.holds() && d.Plain == plain && (!c.IsMixed() || c.Mixture.Mast != d.Mast) { // or it is widened for that already
		spread = spread.Plus(1, d.at(p, shift, scale))
	}
	return spread
}

// mayBeDistorted reports whether the search is worth its time. It is not for a site that agrees with several feeds on many vessels.
func (e *examination) mayBeDistorted() bool {
	return e.next.Sparse || e.next.Quarrels || e.lostMany || e.site.Unproven || e.site.corrects() || e.site.isInDoubt()
}

func (c *Correction) isInDoubt() bool { return c.Own.isOpen() || c.Carried.isOpen() }

// doubt weighs one more look's evidence that the site is distorted, or passes on the tracks of one that is.
func (e *examination) doubt() {
	all := e.compareWithPeers()
	if own, c := &e.next.Own, e.chargeByPeers(all); own.weigh(&c) {
		e.carriers = e.carriersOf(all, &c)
	} else if own.holds() {
		all.turnAbout(own.Mast)
		own.review(all.gain(own.likeliest()), c.verdict)
	}
	c := e.chargeByTwins()
	e.hasTwins = e.next.Carried.weigh(&c)
}

// weigh adds a charge to the evidence, and reports whether that has confirmed it.
func (d *Doubt) weigh(c *charge) bool {
	// Looks are far from independent, and the search has several shapes to choose from.
	const perLook, freeOdds, enough, most = 0.3, 2, 2.5, 5
	d.Odds = max(0, min(most, d.Odds+float64(perLook*(c.best.logOdds-freeOdds))))
	if d.Odds < enough || c.best.logOdds <= freeOdds {
		return false
	}
	d.confirm(c)
	return true
}

// confirm takes up a charge. An explanation that is much less likely than the best still gets weight, to be on the safe side.
func (d *Doubt) confirm(c *charge) {
	const earnedS, longestS, plainOdds, leastWeight = 4, 150, 12, 0.1
	*d = Doubt{
		Mast: c.mast, Odds: d.Odds, LeftS: min(longestS, d.LeftS+earnedS),
		Plain: d.Plain && d.Mast == c.mast || c.verdict != unresolved && c.best.logOdds > plainOdds, Contested: c.verdict != convicted,
	}
	for k, each := range c.each {
		if weight := portable.Exp((each.logOdds - c.best.logOdds) / 2); weight >= leastWeight {
			d.Distortions[k], d.Weights[k] = each.Distortion, weight
		}
	}
}

// review lets a doubt run out while a look speaks against it. Vessels that cannot show it, as those at rest cannot show a clock, say nothing.
func (d *Doubt) review(gain float64, v verdict) {
	const telling = 2
	if gain < -telling || gain > telling && v == acquitted {
		d.Plain = false
		d.age(1)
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
	c.Own.age(ownS)
	c.Carried.age(carriedS)
}

// carryDoubts hands each doubt that has just been confirmed on to the sites that have the same tracks.
func carryDoubts(cases []examination, records []Record) {
	for from := range cases {
		e := &cases[from]
		for to := range records {
			heir := &records[to]
			if e.hasTwins && to != from && (e.areKin(e.place, int32(to)) || e.Sites[to].Mast == e.next.Carried.Mast) {
				heir.carry(e.next.Carried)
			}
		}
	}
	for from := range cases {
		for _, to := range cases[from].carriers {
			records[to].carry(cases[from].next.Own)
		}
	}
}

// carry takes up another site's doubt, unless it is only this site's own come back, or a plainer one is held.
func (r *Record) carry(d Doubt) {
	if r.Own.Plain && r.Own.Mast == d.Mast || r.Carried.Plain && !d.Plain {
		return
	}
	d.Odds, d.LeftS, d.Contested = r.Carried.Odds, max(d.LeftS, r.Carried.LeftS), true
	r.Carried = d
}
