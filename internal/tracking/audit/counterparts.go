package audit

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Association cannot say which tracks of a distorted site and of its peers are one vessel. So each track is held against every
// track of a peer that moves like it nearby. Under a distortion θ, their likelihood over that of a chance meeting is
//
//	Λ(θ) = 1 + Σ t(dᵢ − Eθ) / ρ
//
// where dᵢ is the way from each, E the basis there, t Student's density and ρ the density of such tracks. So a vessel that fits
// counts for a few units of log odds, and one that fits nothing counts for none, however far out it is.

// comparison is one of the site's tracks, and those of one peer that may be of its vessel.
type comparison struct {
	source       int32
	point        gaussian.Point
	scale        geo.Scale
	basis        basis
	peer         int32
	say          float64 // the peer's share in what is said of this track
	counterparts []counterpart
	aligned      float64 // log Λ(0)
}

type counterpart struct {
	source    int32
	offset    gaussian.Vector
	precision gaussian.Plane
	peak      float64 // t(0)/ρ
	copied    bool    // the two are more alike than two sensors often make them
}

type comparisons []comparison

// firmSamples yields the site's tracks that are unlikely to be clutter, or some of them if there are hundreds.
func (e *examination) firmSamples() iter.Seq[*sample] {
	const most, prime = 400, 7919 // which scatters those that are taken, since their order may follow their places
	return func(yield func(*sample) bool) {
		sources := e.Scene.Sites[e.place].Sources
		for k := range min(len(sources), most) {
			if s := (sample{source: sources[(e.site.Looks+k*prime)%len(sources)]}); isFirm(&e.Scene.Sources[s.source]) {
				if s.point, s.cov = e.Uncorrected(s.source); !yield(&s) {
					return
				}
			}
		}
	}
}

// So many tracks and comparisons are enough to go by.
const mostTracks, mostComparisons = 32, 160

// compareWithPeers returns the comparisons of some of the site's tracks with those of independent sites.
func (e *examination) compareWithPeers() (all comparisons) {
	tracks := 0
	for s := range e.firmSamples() {
		before := len(all)
		all = e.compareTrack(all, s)
		if tracks += min(1, len(all)-before); tracks == mostTracks || len(all) >= mostComparisons {
			break
		}
	}
	all = e.withoutCopies(all)
	for k := range all {
		const unshared = 0.4 // a track that fits nothing either way suggests that the two sites see different vessels
		all[k].aligned = max(unshared, portable.Log(all[k].likelihood(&Distortion{})))
	}
	return all
}

// withoutCopies drops the tracks that a peer has copies of, if it has many. It need not seem to be kin for that, since
// a distortion parts all its other tracks from the site's.
func (e *examination) withoutCopies(all comparisons) comparisons {
	const fewest, share = 2, 0.25
	isCopy := func(c comparison) bool {
		return slices.ContainsFunc(c.counterparts, func(other counterpart) bool { return other.copied })
	}
	copies, compared := make([]float64, len(e.Sites)), make([]float64, len(e.Sites))
	for _, c := range all {
		if compared[c.peer]++; isCopy(c) {
			copies[c.peer]++
		}
	}
	e.copiers = make([]bool, len(e.Sites))
	for peer := range copies {
		e.copiers[peer] = copies[peer] >= max(fewest, share*compared[peer])
	}
	return slices.DeleteFunc(all, func(c comparison) bool { return e.copiers[c.peer] && c.hasCounterpartOnIt() })
}

// compareWithItself returns the comparisons of some of a relay's tracks with its own others, and how many it tried. Escorts,
// reflections and the ends of a hull make such twins common, and the more so the nearer they are.
func (e *examination) compareWithItself() (all comparisons, tried int) {
	const apartDistance, chanceUnderWay, chanceAtRest, perOther = 6, 0.03, 0.2, 0.3
	for s := range e.firmSamples() {
		c, chance := comparison{source: s.source, point: s.point, scale: e.Scene.Sources[s.source].Scale, peer: e.place, say: 1}, chanceUnderWay
		if !s.isUnderWay() {
			chance = chanceAtRest
		}
		others := e.lookalikes(s, e.isItself)
		for _, i := range others {
			if twin := e.counterpartOf(s, i); twin.precision.Quadratic(twin.offset.E, twin.offset.N) > apartDistance {
				twin.peak *= twin.offset.LengthM2() / (chance + float64(perOther*float64(len(others)-1)))
				c.counterparts = append(c.counterparts, twin)
			}
		}
		if tried++; len(c.counterparts) > 0 {
			all = append(all, c)
		}
		if len(all) == 2*mostTracks {
			break
		}
	}
	return all, tried
}

// isFirm reports whether a source is current, unlikely to be clutter, and has not parted from its likeliest counterpart under way.
func isFirm(source *scene.Source) bool {
	const sure = 0.8
	return source.Standing == scene.Current && source.Existence >= sure && !source.LeftByEcho
}

func (e *examination) compareTrack(all comparisons, s *sample) comparisons {
	// So many tracks that move alike are expected nearby by chance, besides those that are seen. Vessels at rest all move alike.
	const chanceUnderWay, chanceAtRest, oddsOfBeingShared = 0.1, 1, 2
	source, first := &e.Scene.Sources[s.source], len(all)
	reachM, chance := e.searchedM(s), chanceUnderWay
	if !s.isUnderWay() {
		chance = chanceAtRest
	}
	others, says := e.lookalikes(s, func(site int32) bool { return !e.areKin(e.place, site) && !e.Sites[site].Moving }), 0.0
	if len(others) > 0 { // in a lane the site has neighbours of its own, which the peer may be seeing
		chance += float64(float64(len(e.lookalikes(s, e.isItself))) / 2)
	}
	for len(others) > 0 {
		c := comparison{source: s.source, point: s.point, scale: source.Scale, peer: e.Scene.Sources[others[0]].Site}
		for ; len(others) > 0 && e.Scene.Sources[others[0]].Site == c.peer; others = others[1:] {
			c.counterparts = append(c.counterparts, e.counterpartOf(s, others[0]))
			c.say = max(c.say, float64(e.Scene.Sources[others[0]].Worth))
		}
		density := (chance + float64(len(c.counterparts)-1)) / (4 * reachM * reachM)
		for k := range c.counterparts {
			c.counterparts[k].peak *= oddsOfBeingShared / density
		}
		all, says = append(all, c), says+c.say
	}
	for k := first; k < len(all); k++ {
		all[k].say /= says
	}
	return all
}

// lookalikes returns the other sources of some sites that move like a sample nearby, in order of site. In a crowd, where anything fits, it returns none;
// nor any of a site that has a heap of them.
func (e *examination) lookalikes(s *sample, wanted func(site int32) bool) (others []int32) {
	own, reachM, room := &e.Scene.Sources[s.source], e.searchedM(s), 12
	if !s.isUnderWay() {
		room = 4
	}
	for g := range e.Scene.Around(&s.point, own.Scale, reachM, reachM) {
		group := &e.Scene.Groups[g]
		if g != own.Group && !moveAlike(s, &group.Point, &group.Cov) {
			continue
		}
		if room--; room < 0 {
			return nil
		}
		for _, i := range group.Members[:min(len(group.Members), 4*maxWitnesses)] {
			other := &e.Scene.Sources[i]
			if i != s.source && isFirm(other) && !other.Stuck && wanted(other.Site) && (own.MMSI == 0 || other.MMSI == 0 || own.MMSI == other.MMSI) {
				others = append(others, i)
			}
		}
	}
	if len(others) == 0 {
		return nil
	}
	const mostOfOneSite = 12
	counts := make([]int, len(e.Sites))
	for _, i := range others {
		counts[e.Scene.Sources[i].Site]++
	}
	others = slices.DeleteFunc(others, func(i int32) bool { return counts[e.Scene.Sources[i].Site] > mostOfOneSite })
	slices.SortStableFunc(others, func(a, b int32) int { return cmp.Compare(e.Scene.Sources[a].Site, e.Scene.Sources[b].Site) })
	return others
}

func (e *examination) isItself(site int32) bool { return site == e.place }

// areKin reports whether two sites may have one distortion. Receivers are alike because they hear the same, and each has its own clock.
func (s *Second) areKin(a, b int32) bool {
	if one, other := &s.Sites[a], &s.Sites[b]; !one.rotates() && !other.rotates() {
		return a == b
	} else if one.Mast == other.Mast && one.Kind == other.Kind {
		return true
	}
	return s.Scene.Likeness.Relate(a, b)
}

// counterpartOf takes a peer at its word, since it may have been widened, or even shifted, for this very site's fault.
func (e *examination) counterpartOf(s *sample, i int32) counterpart {
	const allowedM2 = 25
	own, other := &e.Scene.Sources[s.source], &e.Scene.Sources[i]
	point, cov := e.Uncorrected(i)
	const copyDistance = 0.4
	sum := cov
	sum.AddScaled(1, &s.cov)
	squared, _ := sum.Distance(s.point.From(&point, own.Scale))
	copied := squared < copyDistance && (!own.Broadcast || !other.Broadcast)
	if other.Site != e.place && !e.Sites[other.Site].Own.Contested {
		point = other.Point
	}
	within := cov.Position().Plus(1, s.cov.Position()).Plus(1, gaussian.Round(allowedM2))
	within = within.Plus(0.5, e.Blur(own.Group)).Plus(0.5, e.Blur(other.Group))
	det := max(allowedM2*allowedM2, within.Det())
	return counterpart{i, s.point.From(&point, own.Scale), within.Inverse(), 1 / (2 * math.Pi * math.Sqrt(det)), copied}
}

func (all comparisons) turnAbout(mast Mast) {
	for k := range all {
		all[k].basis = basisAt(&all[k].point, mast, all[k].scale)
	}
}

// density returns t(d − shift)/ρ, with six degrees of freedom, and the weight that such a miss has in a fit.
func (c *counterpart) density(shift gaussian.Vector) (density, weight float64) {
	const freedom = 6
	near := 1 / (1 + max(0, c.precision.Quadratic(c.offset.E-shift.E, c.offset.N-shift.N))/freedom)
	return float64(c.peak * near * near * near * near), near
}

// likelihood returns Λ.
func (c *comparison) likelihood(d *Distortion) float64 {
	sum, shift := 1.0, c.basis.of(d)
	for k := range c.counterparts {
		density, _ := c.counterparts[k].density(shift)
		sum += density
	}
	return sum
}

// hasCounterpartOnIt reports whether the peer has a track just where the site has this one.
func (c *comparison) hasCounterpartOnIt() bool {
	return slices.ContainsFunc(c.counterparts, func(other counterpart) bool { return other.isOnIt() })
}

func (c *counterpart) isOnIt() bool {
	const onIt = 2 // a squared distance
	return c.precision.Quadratic(c.offset.E, c.offset.N) < onIt
}

// keepsStationWith reports whether another of the site's tracks has this one's velocity, to a metre a second.
func (c *comparison) keepsStationWith(other comparison) bool {
	apart := gaussian.Vector{E: c.point.Ve - other.point.Ve, N: c.point.Vn - other.point.Vn}
	return c.source != other.source && apart.LengthM2() < 1
}

// parts reports whether a distortion would clearly move the track from its counterparts.
func (c *comparison) parts(d *Distortion) bool {
	const parted = 12 // a squared distance
	shift := c.basis.of(d)
	return c.counterparts[0].precision.Quadratic(shift.E, shift.N) > parted
}

// gain returns the log odds that the comparison gives a distortion over none.
func (c *comparison) gain(d *Distortion) float64 { return portable.Log(c.likelihood(d)) - c.aligned }

func (all comparisons) gain(d *Distortion) (sum float64) {
	for k := range all {
		sum += float64(all[k].say * all[k].gain(d))
	}
	return sum
}

// explanation is the distortion of some shape that fits best, and the log odds of that shape over none.
type explanation struct {
	Distortion
	logOdds float64
}

// explain fits each of some shapes, and returns the best fit as well.
func (all comparisons) explain(shapes []shape) (each []explanation, best explanation) {
	best.logOdds = math.Inf(-1)
	for _, s := range shapes {
		start := best.Distortion
		if len(s) < len(start) {
			start = all.bestProposal(s)
		}
		fit := all.refine(s, start)
		if each = append(each, fit); fit.logOdds > best.logOdds {
			best = fit
		}
	}
	return each, best
}

// bestProposal lets some counterparts each propose the distortion that would put it on its track, and returns the likeliest, which may be none.
func (all comparisons) bestProposal(s shape) (best Distortion) {
	const proposers, each = 12, 3
	most := 0.0
	for k := 0; k < len(all); k += len(all)/proposers + 1 {
		c := &all[k]
		for _, other := range c.counterparts[:min(each, len(c.counterparts))] {
			if other.isOnIt() { // it would propose next to none
				continue
			}
			r := regression{shape: s}
			r.add(&c.basis, other.offset, other.precision, 1)
			proposed, _ := r.solve()
			if gain := all.gain(&proposed); gain > most {
				best, most = proposed, gain
			}
		}
	}
	return best
}

// refine improves a rough fit by expectation and maximization.
func (all comparisons) refine(s shape, fit Distortion) explanation {
	const passes = 4
	var logOccam float64
	for range passes {
		r := regression{shape: s}
		for k := range all {
			c := &all[k]
			shift, share := c.basis.of(&fit), c.say/c.likelihood(&fit)
			for _, other := range c.counterparts {
				density, weight := other.density(shift)
				r.add(&c.basis, other.offset, other.precision, share*density*weight)
			}
		}
		fit, logOccam = r.solve()
	}
	return explanation{fit, all.gain(&fit) + logOccam - s.rarity()}
}
