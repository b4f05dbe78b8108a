package audit

import (
	"coastpic/internal/tracking/gaussian"
)

// A site that passes on a misaligned radar's tracks beside sound ones has many vessels twice, at one offset of bearing and range.
// It is mixed. No shift can mend it, since nothing in a report says which kind it is. So each of its reports is widened along that
// offset. Both kinds are then honest, and association puts them together: no track is hidden by a rule of its own.
//
// A mixed site is no witness, or the radar's copies would bear the radar out.

// Mixture is an offset that some of a site's tracks have, and others do not.
type Mixture struct {
	Offsets Offsets
	Mast    Mast
	Own     bool // the mast is the site's, and so is the fault
	LeftS   int  // for how long it holds without new evidence; 0 if the site is not mixed
}

const mixtureLastsS = 20

// IsMixed reports whether some of the site's tracks are displaced, and others are not.
func (c *Correction) IsMixed() bool { return c.Mixture.LeftS > 0 }

// widen adds dd' to a report's covariance, where d is the offset at its place.
func (m *Mixture) widen(cov *gaussian.Matrix, at effects) {
	d := at.of(&m.Offsets)
	cov.AddOuter(1, &d)
}

// age lets a second pass.
func (m *Mixture) age() {
	if m.LeftS--; m.LeftS <= 0 {
		*m = Mixture{}
	}
}

// findMixture looks for an offset at which the site has many vessels twice. Among hundreds some fit by chance, so one that
// has to be searched for needs twice the votes of one that is already known.
func (e *examination) findMixture() {
	const fewestVotes, leastShare = 4, 0.12
	// Far from a mast one bearing is like another, so a known offset gives way only to this many times its votes.
	const incumbency = 1.5
	if passed := e.passedOn(); passed != nil && e.site.registered() { // it is shifted as a whole, but a loop brings it some sound tracks
		e.mix(passed.Offsets, passed.Mast)
		return
	}
	pairs, sampled := e.findTwins()
	enough := max(fewestVotes, leastShare*float64(sampled))
	toBeat := enough / 2
	for _, known := range e.knownOffsets() {
		if offsets, votes := pairs.about(known.Mast).refine(known.Offsets, toBeat); votes > toBeat {
			e.mix(offsets, known.Mast)
			toBeat = incumbency * votes
		}
	}
	if d := &e.next.Carried; d.holds() && e.next.Mixture.LeftS < mixtureLastsS { // the twins are no accident, so a few may say which side is the ghost
		const leastVotes, fewShare = 1, 0.15
		doubted := Offsets{bearing: d.likeliest()[bearing], distance: d.likeliest()[distance]}
		if offsets, votes := pairs.about(d.Mast).refine(doubted, 0); votes > max(leastVotes, fewShare*float64(sampled)) {
			e.mix(offsets, d.Mast)
			toBeat = incumbency * votes
		}
	}
	if toBeat = max(toBeat, enough); pairs.mostVotes() <= toBeat {
		return
	}
	ghosts := make([]int32, len(pairs))
	for k := range pairs {
		ghosts[k] = pairs[k].ghost
	}
	for _, mast := range e.mastsOf(ghosts) {
		if offsets, votes := pairs.about(mast).search(toBeat); votes > toBeat {
			e.mix(offsets, mast)
			toBeat = votes
		}
	}
}

func (e *examination) mix(offsets Offsets, mast Mast) {
	e.next.Mixture = Mixture{Offsets: offsets, Mast: mast, Own: mast == e.site.Mast, LeftS: mixtureLastsS}
}

// knownOffsets lists those that the site and its peers have been found to have: first as a whole, and then in part.
func (e *examination) knownOffsets() []Mixture {
	var whole, part []Mixture
	note := func(site *Site) {
		if site.registered() && site.rotates() {
			whole = append(whole, Mixture{Offsets: site.Offsets, Mast: site.Correction.Mast})
		}
		if site.IsMixed() {
			part = append(part, site.Mixture)
		}
	}
	note(e.site)
	for _, peer := range e.site.Peers {
		note(&e.Sites[peer.Number])
	}
	return append(whole, part...)
}

// onlyPassesOn reports whether the site's displaced tracks are another's, so that it must not be shifted as a whole.
func (e *examination) onlyPassesOn() bool {
	return e.next.IsMixed() && e.next.Mixture.Mast != e.pivot()
}

// pivot returns the mast that the site's offsets turn about.
func (e *examination) pivot() Mast {
	if e.site.registered() {
		return e.site.Correction.Mast
	}
	return e.site.Mast
}

// passedOn returns the mixture of a site that passes on tracks from this site's pivot, or nil.
func (e *examination) passedOn() *Mixture {
	for place := range e.Sites {
		if other := &e.Sites[place]; other != e.site && other.IsMixed() && !other.Mixture.Own && other.Mixture.Mast == e.pivot() {
			return &other.Mixture
		}
	}
	return nil
}
