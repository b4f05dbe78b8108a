package audit

import "coastpic/internal/tracking/scene"

// Two vessels that keep station, each seen by one site, give the reports of one vessel and a distortion. But one vessel never
// parts from itself. So a doubt that rests on two such tracks remembers them, and ends when they go their own ways.

// Pair is one of a site's tracks and one of a peer's, as Second.Identity knows them.
type Pair struct{ Own, Peer, Theirs int }

// likeliestPair returns the two tracks that speak most for a distortion.
func (e *examination) likeliestPair(all comparisons, d *Distortion) (pair Pair) {
	most := 0.0
	for k := range all {
		c := &all[k]
		for _, other := range c.counterparts {
			if density, _ := other.density(c.basis.of(d)); density > most && !other.isOnIt() {
				pair, most = Pair{e.Identity(c.source), int(c.peer), e.Identity(other.source)}, density
			}
		}
	}
	return pair
}

// followPair lets a doubt run out within some seconds, while none of its distortions can explain the way between its two tracks.
func (e *examination) followPair(d *Doubt) {
	const parted, lostS = 100, 15 // a squared distance, and what a look takes off
	if d.Pair == (Pair{}) || uint(d.Pair.Peer) >= uint(len(e.Sites)) {
		return
	}
	s, theirs := sample{source: e.measured(e.place, d.Pair.Own)}, e.measured(int32(d.Pair.Peer), d.Pair.Theirs)
	if s.source == scene.None || theirs == scene.None {
		return
	}
	s.point, s.cov = e.Uncorrected(s.source)
	other, basis := e.counterpartOf(&s, theirs), basisAt(&s.point, d.Mast, e.Scene.Sources[s.source].Scale)
	for k, weight := range d.Weights {
		left := other.offset.Plus(-1, basis.of(&d.Distortions[k]))
		if weight > 0 && other.precision.Quadratic(left.E, left.N) < parted {
			return
		}
	}
	if other.precision.Quadratic(other.offset.E, other.offset.N) >= parted { // or they have met, as when a fault stops, which may begin again
		d.age(lostS)
	}
}

// measured returns a site's source of some identity, or none unless that still follows its vessel.
func (e *examination) measured(site int32, identity int) int32 {
	const lookMs = 5000
	for _, i := range e.Scene.Sites[site].Sources {
		if source := &e.Scene.Sources[i]; e.Identity(i) == identity && isFirm(source) && source.SeenAgoMs <= lookMs {
			return i
		}
	}
	return scene.None
}
