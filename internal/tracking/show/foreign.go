package show

import (
	"math"

	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// An echo is foreign if it is of a neighbour that has no track of its own. Beside a broadcast, the signs are echoes that lie off
// the stated hull, or that were followed for a while before they joined it. A dark vessel has no such anchor. There a foreign echo is
// mostly a fading track, whose craft has gone into the vessel's echo. The factors began as logistic regressions' (journal/parts.md).

// body is where a vessel's own echoes are expected.
type body struct {
	scene.Consensus
	spread  gaussian.Plane // of an echo about its centre
	ends    gaussian.Plane // of one end about the other
	lengthM float64
	// lastingMisfit is the squared distance from a broadcast's body of its echoes' mean, over some seconds.
	lastingMisfit float64
}

// bodyOf gives a length that was learned from echoes no say, since the foreign ones would bear themselves out.
func bodyOf(v *state.Vessel, g *scene.Group, s *scene.Scene) body {
	const unstatedM = 100
	stated := hull.Stated(v.Particulars, v.Hull.Axis)
	longest := stated
	if stated.LengthM == 0 {
		stated, longest = v.Hull.Of(unstatedM), v.Hull.Of(state.LongShipM)
	}
	b := body{g.Consensus, stated.Echo(), longest.Antenna(), stated.LengthM, 0}
	if g.MMSI != 0 {
		b.Consensus = consensusOf(extent.SharpestFix(g, s))
	}
	if v.CheckedS > 0 {
		const ofTheirMean = 0.5
		b.lastingMisfit = b.Cov.Position().Plus(1, g.Cov.Position()).Plus(ofTheirMean, b.spread).Distance(v.EchoesM[0], v.EchoesM[1])
	}
	return b
}

func consensusOf(source *scene.Source) scene.Consensus {
	return scene.Consensus{Point: source.Point, Scale: source.Scale, Cov: source.Cov}
}

// weighEchoes brings up to date the odds that some of a vessel's echoes are foreign, and returns them if they are to be detached.
func weighEchoes(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites) (echoes []int32) {
	const gain = 0.5
	state.PrefetchHomes(g, s, sites)
	b := bodyOf(v, g, s)
	likeliest, odds := likeliestForeign(v, &b, g, s, sites)
	v.ForeignOdds += float64(gain * (max(0, odds) - v.ForeignOdds))
	if likeliest != nil && (v.ForeignOdds > detachAbove || v.LacksEchoes && v.ForeignOdds > detachedDownTo) {
		echoes = b.echoesLike(likeliest, g, s)
	}
	v.LacksEchoes = echoes != nil
	return echoes
}

// survey sums up a group's echoes, each by its worth.
type survey struct {
	worth     float64
	misfit    float64 // their squared distances from the body
	newcomers float64 // those that have long been listed under another id, or under none
}

// likeliestForeign returns the echo that is likeliest to be foreign, or nil, and the log odds that it is.
func likeliestForeign(v *state.Vessel, b *body, g *scene.Group, s *scene.Scene, sites local.Sites) (likeliest *scene.Source, odds float64) {
	const loyalty = 0.2 // to an echo that is detached already, so that the part does not jump
	var all survey
	best := math.Inf(-1)
	for source := range s.Voices(g) {
		if !state.MayBeForeign(source) {
			continue
		}
		misfit, _ := b.Misfit(source, b.spread)
		worth := float64(source.Worth)
		if all.worth, all.misfit = all.worth+worth, all.misfit+float64(worth*misfit); sites.TrackOf(source).Home != v.ID {
			all.newcomers += worth
		}
		own := b.oddsByEcho(source, misfit, g, s)
		rank := own
		if source.Former != source.Group && source.TenureS > 0 {
			rank += loyalty
		}
		if rank > best {
			likeliest, odds, best = source, own, rank
		}
	}
	if likeliest == nil {
		return nil, 0
	}
	return likeliest, odds + oddsByGroup(v, &all, b, g, s)
}

// oddsByEcho returns what one echo adds to the log odds that it is foreign.
func (b *body) oddsByEcho(source *scene.Source, misfit float64, g *scene.Group, s *scene.Scene) float64 {
	if g.MMSI == 0 {
		const perArea, perUnseenS, perExistence, perUnlikeness = 0.42, 0.33, 1.73, 1.2
		odds := damped(perArea, source.Area) + damped(perUnseenS, float64(source.SeenAgoMs)/1000) - float64(perExistence*float64(source.Existence))
		return odds + damped(perUnlikeness, b.unlikeAnEnd(source, g, s))
	}
	const perArea, usualM2, perMisfit, perUnlikeness, perCopy, perS, longestS = 0.29, 400, 0.5, 0.6, 0.57, 0.41, 30
	heldElsewhere := damped(perS, min(longestS, float64(source.HeldMs)/1000)) - damped(perS, min(longestS, float64(source.TenureS)))
	odds := damped(perArea, max(usualM2, source.Area)) + damped(perCopy, 1/float64(source.Worth)-1) + heldElsewhere
	return odds + damped(perMisfit, misfit) + damped(perUnlikeness, b.unlikeAnEnd(source, g, s))
}

// unlikeAnEnd returns the squared distance by which a site's second track lies too far from its first to be the hull's other end, or 0.
func (b *body) unlikeAnEnd(second *scene.Source, g *scene.Group, s *scene.Scene) (most float64) {
	const ownError, usual = 0.5, 4 // much of a site's error is common to two tracks so close
	if second.Standing != scene.Current || s.Sites[second.Site].Doubling >= state.RelaysDoubling {
		return 0
	}
	for _, i := range s.MembersFrom(g, second.Site) {
		first := &s.Sources[i]
		if first == second || first.Standing != scene.Current || first.From(&g.Point, g.Scale).LengthM2() > second.From(&g.Point, g.Scale).LengthM2() {
			continue
		}
		var apart gaussian.Matrix
		apart.SetSum(&first.Cov, &second.Cov)
		apart.Scale(ownError)
		apart.AddPosition(b.ends)
		misfit, _ := apart.Distance(first.From(&second.Point, first.Scale))
		most = max(most, misfit-usual)
	}
	return most
}

// oddsByGroup returns the rest of those odds, which is the same for all of a group's echoes.
func oddsByGroup(v *state.Vessel, all *survey, b *body, g *scene.Group, s *scene.Scene) float64 {
	const perDouble, oftenSplitM = 1.93, 150
	odds := damped(perDouble*portable.Ramp(b.lengthM, oftenSplitM, 0), state.WeightOfDoubles(g, s))
	if g.MMSI == 0 {
		const usual, perMisfit, perVariance, besideAHull = -4.45, 1.14, 0.51, 1
		if v.AsPiece.OwnOdds < clearOfHulls {
			odds += besideAHull
		}
		return odds + usual + damped(perMisfit, all.misfit/all.worth) + damped(perVariance, g.Cov[gaussian.EE]+g.Cov[gaussian.NN])
	}
	const usual, perMisfit, perNewcomer, perLastingMisfit = -3.95, 1.52, 1.12, 0.77
	const perUnderstatement, inACrowd = 1.5, 0.8
	if v.Stated {
		odds += damped(perUnderstatement, v.Hull.LengthM/max(tether.BoatM, b.lengthM)-1)
	}
	if v.Crowded {
		odds += inACrowd
	}
	odds += damped(perLastingMisfit, b.lastingMisfit)
	return odds + usual + damped(perMisfit, all.misfit/all.worth) + perNewcomer*all.newcomers/all.worth
}

// damped returns factor × ln(1 + x): a regression's term that no one wild value can decide.
func damped(factor, x float64) float64 { return float64(factor * portable.Log(1+max(0, x))) }

// echoesLike returns one of a group's echoes, and those that fit it about as well as they fit the body; or all, if they have
// long lain off it together. If the vessel would have nothing left to be drawn from, it returns nil.
func (b *body) echoesLike(echo *scene.Source, g *scene.Group, s *scene.Scene) (echoes []int32) {
	const unsure, allOff = 1, 6
	neighbour, anyLeft := consensusOf(echo), false
	for _, i := range g.Members {
		source := &s.Sources[i]
		toBody, bodysDet := b.Misfit(source, b.spread)
		toEcho, det := neighbour.Misfit(source, gaussian.Plane{})
		toEcho += max(0, portable.Log(det/bodysDet)) // or a vague echo would take them all
		if source == echo || state.MayBeForeign(source) && (toEcho < toBody+unsure || b.lastingMisfit > allOff) {
			echoes = append(echoes, i)
		} else if source.Standing == scene.Current || source.Broadcast && source.Standing != scene.Ended {
			anyLeft = true
		}
	}
	if !anyLeft {
		return nil
	}
	return echoes
}
