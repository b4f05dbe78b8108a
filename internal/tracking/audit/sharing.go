package audit

import (
	"slices"

	"coastpic/internal/tracking/scene"
)

// Peer is how alike two sites' tracks are.
type Peer struct {
	Number int
	// Difference is the mean squared difference of their positions, where 1 is what two independent
	// sites would show if each were as sharp as the sharper of them claims.
	Difference float64
	Count      float64
}

// Likeness is 1 if the two sites say the same, and 0 if they differ as independent ones do, or if too
// little is known.
func (p *Peer) Likeness() float64 {
	const independent, enough = 0.62, 8
	if p.Count < enough {
		return 0
	}
	return max(0, 1-p.Difference/independent)
}

// findSharing finds the sites that are no witnesses of this one. Once its tracks are known to be passed on, even distant kin may have its fault.
func (e *examination) findSharing() {
	passedOn := e.passedOn() != nil
	e.sharing = make([]bool, len(e.Sites))
	for place := range e.sharing {
		kin := e.Scene.Likeness.Relate(e.place, int32(place)) || e.Sites[place].Mast == e.site.Mast
		e.sharing[place] = e.Scene.Likeness.Share(e.place, int32(place)) || passedOn && kin || e.Sites[place].Moving
	}
}

// comparePeers brings the site's likeness to each of the others up to date.
func (e *examination) comparePeers() {
	const capped, remembered = 2, 120
	now, nearest := make([]Peer, len(e.Sites)), make([]Peer, len(e.Sites))
	for k := range e.samples {
		own := &e.Scene.Sources[e.samples[k].source]
		clear(nearest)
		members := e.Scene.Groups[own.Group].Members
		for _, i := range members[:min(len(members), 4*maxWitnesses)] {
			if other := &e.Scene.Sources[i]; other.Standing == scene.Current && other.Site != e.place {
				difference, before := min(e.difference(&e.samples[k], i), capped), nearest[other.Site]
				if before.Count > 0 && e.Sites[other.Site].mayBeDisplaced() { // it has the vessel twice, and either may be the copy
					now[other.Site].Difference += min(0, difference-before.Difference)
					nearest[other.Site].Difference = min(difference, before.Difference)
					continue
				}
				nearest[other.Site] = Peer{Difference: difference, Count: 1}
				now[other.Site].Difference += difference
				now[other.Site].Count++
			}
		}
	}
	e.next.Peers = slices.Clone(e.next.Peers)
	for place, sum := range now {
		if sum.Count == 0 {
			continue
		}
		number := place
		at, known := slices.BinarySearchFunc(e.next.Peers, number, func(p Peer, number int) int { return p.Number - number })
		if !known {
			e.next.Peers = slices.Insert(e.next.Peers, at, Peer{Number: number})
		}
		peer := &e.next.Peers[at]
		peer.Difference = (float64(peer.Difference*peer.Count) + sum.Difference) / (peer.Count + sum.Count)
		peer.Count = min(peer.Count+sum.Count, remembered)
	}
}

// difference returns that of a sample and another site's source. A misaligned radar and its copies are alike as they were sent,
// however differently they are corrected. Sharp ones that agree as they claim to would seem copies if we raised all their claims, and then never be believed.
func (e *examination) difference(s *sample, i int32) float64 {
	own, other := &e.Scene.Sources[s.source], &e.Scene.Sources[i]
	d, ours, theirs := own.From(&other.Point, own.Scale), own.Cov.Position(), other.Cov.Position()
	if e.site.mayBeDisplaced() || e.Sites[other.Site].mayBeDisplaced() || e.site.onlyRaises(own) && !other.Broadcast && e.areAllRaised(own.Group) {
		point, cov := e.Uncorrected(i)
		d, ours, theirs = s.point.From(&point, own.Scale), s.cov.Position(), cov.Position()
	}
	return max(ours.Inverse().Quadratic(d.E, d.N), theirs.Inverse().Quadratic(d.E, d.N)) / 4
}
