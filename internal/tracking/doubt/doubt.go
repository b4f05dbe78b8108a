package doubt

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// Find finds all that stands against each vessel, given the doubts that are listed by MMSI and the vessels that have gone.
func Find(distrusted []state.Distrust, list []state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	recallDistrust(distrusted, vessels, s, sites, now)
	leapFromGone(list, vessels, s, sites, now)
	doubtBelied(list, vessels, s, sites)
	doubt(vessels, s, sites, now)
}

// doubt finds what stands against each vessel that is reported now.
func doubt(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	shown, drifts, inquiry := make([]bool, len(vessels)), driftsOf(vessels, s), newInquiry(vessels, s, now)
	berths := berthsOf(vessels, s)
	for g := range vessels {
		shown[g] = vessels[g].Shown
	}
	sites.EachGroup(s, (*local.Track).PrefetchTies, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 || group.Standing != scene.Current {
			return
		}
		spread, likely := confusion(int32(g), shown, s)
		v.Confusion, v.Ambiguous = v.Confusion.Plus(1, spread), likely || judge.MayBeCrossed(v, int32(g), shown, s, sites)
		if hulls := now.Hulls.Likely; hulls > 0 && group.MMSI == 0 {
			v.WidenEnd(gaussian.Plane{}.Plus(hulls, wayToShip(int32(g), vessels, s)))
		}
		astray := followOffsets(v, group, now.StepS(g), s, sites)
		inquiry.setAsideCopies(group, sites)
		inquiry.setAsideSeduced(int32(g), sites)
		drift, drifted := drifts[int32(g)]
		v.QuarrelS = local.Count(v.QuarrelS, astray || drifted || isContradicted(v, group, s, sites, now) || isContested(group, s, sites, now), 2*state.QuarrelForS)
		if drift.LengthM2() > plainlyApartM*plainlyApartM {
			v.QuarrelS = max(v.QuarrelS, state.QuarrelForS)
		}
		countUnseen(v, group, s, now)
		inquiry.countUnmatched(int32(g))
		noteOwnEcho(v, group, now)
		odds := inquiry.oddsAgainst(int32(g))
		if drifted && (v.Echo != scene.None || v.Sightings < state.Corroborated && v.Feeds < state.Corroborated+1) {
			addSuspicion(&odds, EitherWay, drift)
		}
		inquiry.followLeap(int32(g), sites)
		if group.MMSI != 0 && !v.CallsForHelp(group) {
			addBerth(v, &odds, group, berths[group.MMSI])
			inquiry.addVisited(&odds, int32(g), sites)
			inquiry.followSwerve(int32(g), sites)
		}
		if !v.Dark && v.UnseenS >= state.UnseenForS/2 {
			addAnywhere(&odds)
		}
		weighSuspicion(v, &odds, group, s)
		v.Elsewhere = v.Elsewhere.Plus(1, inquiry.originalsOf(int32(g))).Plus(1, placeBeforeFraming(group, s, sites, now))
	})
	lendLeaps(vessels, s)
	flagHiders(vessels, s, now)
	convict(vessels, s)
}

// wayToShip returns what to add for a dark group that lies on the hull of a ship that broadcasts, and moves with it. The sites may
// all vote it a vessel of its own, and it may still be the ship's end, or a relay's nameless copy of its fix, which lies at the antenna.
func wayToShip(g int32, vessels []state.Vessel, s *scene.Scene) (spread gaussian.Plane) {
	const chance, reachM, asideGate = 0.15, 0.75 * hull.LongestM, 12
	const misdescribed = 0.1 * 0.1 // of its squared length
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		ship, other := &vessels[h].Shape, &s.Groups[h]
		if other.MMSI == 0 || !ship.Stated || ship.Hull.LengthM < state.ShipM {
			continue
		}
		d := group.From(&other.Point, group.Scale)
		neededM, aside := ship.Hull.Place(d.E, d.N, group.Cov.Position().Plus(1, other.Cov.Position()))
		lengthM := ship.Hull.LengthM
		if ship.Misplaced.EE+ship.Misplaced.NN > misdescribed*lengthM*lengthM { // then its track may lie at the other end
			lengthM *= 2
		}
		if neededM <= lengthM && aside <= asideGate && state.MoveAlike(d, &group.Cov, &other.Cov) {
			spread = spread.Plus(chance, gaussian.Outer(d.E, d.N))
		}
	}
	return spread
}

// A source that has drifted this far is disputed at once.
const plainlyApartM = 150

// EitherWay is the odds of the other's place where one feed stands against another. That place is then two sigmas off.
const EitherWay = 1. / 3

// Disputed reports whether enough stands against a vessel for its track to be flagged `disputed`.
func Disputed(v *state.Vessel) bool {
	return v.QuarrelS >= state.QuarrelForS || v.UnseenS >= state.UnseenForS || v.IsSuspect() || v.IsOnBorrowedEchoes() || v.HasLeapt()
}

// isContradicted reports whether a vessel's sources agree only because the audit has made them fit anything, while the fault may be
// the vessel's or another site's: a broadcast that lies far from its echo, or two feeds that disagree with no third to judge them.
func isContradicted(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) bool {
	isUnproven := func(source *scene.Source) bool {
		return now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Record.Unproven
	}
	var inflated *scene.Source
	for source := range s.Voices(g) {
		switch {
		case !source.Discredited:
		case source.Broadcast:
			if v.Sightings > 0 && source.From(&g.Point, g.Scale).LengthM2() > local.LeapM*local.LeapM {
				return true
			}
		case inflated == nil:
			inflated = source
		}
	}
	if inflated == nil || v.Sightings >= state.Corroborated {
		return false
	}
	for source := range s.Voices(g) {
		opposed := state.IsSighting(source) || source.Discredited && !source.Broadcast && v.Feeds < state.Corroborated && isUnproven(source) && isUnproven(inflated)
		if opposed && source.Site != inflated.Site && disagreeAsStated(source, inflated, sites, now) {
			return true
		}
	}
	return false
}

// disagreeAsStated reports whether two sources are further apart than their own reports allow. A site that is inflated though it has been
// realigned was not merely out of line, so that move settles nothing.
func disagreeAsStated(a, b *scene.Source, sites local.Sites, now *state.Moment) bool {
	const gate = 16
	placeOf := func(source *scene.Source) gaussian.Point {
		if now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Record.IsRealigned() {
			return now.AsSent(sites.TrackOf(source))
		}
		return source.Point
	}
	from, to := placeOf(b), placeOf(a)
	d, stated := to.From(&from, b.Scale), gaussian.Matrix(sites.TrackOf(a).Report.Cov)
	stated.AddScaled(1, (*gaussian.Matrix)(&sites.TrackOf(b).Report.Cov))
	return stated.Position().Distance(d.E, d.N) > gate
}

// placeBeforeFraming returns dd' for the way to where a site reports a vessel, if it has been moved from there on one feed's word.
// That feed's own track would otherwise take the weight, and be believed. Between two radars, only a jump or a slip says whose fault it is.
func placeBeforeFraming(g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) (spread gaussian.Plane) {
	for source := range s.Voices(g) {
		record, own := &now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Record, &sites[source.Site]
		unexplained := record.IsRegisteredOnOneWord() && own.JumpedMs == 0 && own.Slippage.Distrust == 0
		if unexplained || g.Voices > 1 && record.MayBeFramed() && (record.IsRealigned() || hasShakierPeer(own, g, s, sites)) { // alone, its own doubt widens it
			sent := now.AsSent(sites.TrackOf(source))
			d := sent.From(&g.Point, g.Scale)
			return gaussian.Outer(d.E, d.N)
		}
	}
	return spread
}

// hasShakierPeer reports whether another site of a group has jumped or slipped, and this one less. The change was then the other's, however
// well this one is registered.
func hasShakierPeer(own *local.Site, g *scene.Group, s *scene.Scene, sites local.Sites) bool {
	for source := range s.Voices(g) {
		if peer := &sites[source.Site]; peer.JumpedMs > own.JumpedMs || peer.Slippage.Distrust > own.Slippage.Distrust {
			return true
		}
	}
	return false
}

// isContested reports whether two of a vessel's sources agree only because each has been moved towards the other.
func isContested(g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) bool {
	const gate = 16
	var first *scene.Source
	for source := range s.Voices(g) {
		if !now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Record.IsContested() {
			continue
		}
		first = cmp.Or(first, source)
		a, b := now.AsSent(sites.TrackOf(first)), now.AsSent(sites.TrackOf(source))
		if d := a.From(&b, g.Scale); first.Cov.Position().Plus(1, source.Cov.Position()).Plus(1, g.Spread).Distance(d.E, d.N) > gate {
			return true
		}
	}
	return false
}

// convict bonds each convicted broadcast to its twin, unless another broadcast has left that echo. A vessel sends only one.
func convict(vessels []state.Vessel, s *scene.Scene) {
	isLeft := make([]bool, len(vessels))
	for g := range vessels {
		if echo := vessels[g].Echo; echo != scene.None {
			isLeft[echo] = true
		}
	}
	for g := range int32(len(vessels)) {
		if v := &vessels[g]; state.IsConvicted(vessels, s, g) && (v.Echo == v.Twin || !isLeft[v.Twin]) {
			twin := &vessels[v.Twin]
			twin.Bond = state.Bond{BondMMSI: s.Groups[g].MMSI, Firmness: state.MostBond, Guessed: twin.Guessed || twin.FirmnessWith(&s.Groups[g]) < state.LeastBond}
		}
	}
}

// leftBehind returns the echo that a vessel's broadcast has left, or else the vessel that its sources have drifted from, or none.
func leftBehind(v *state.Vessel) int32 {
	if v.Echo == scene.None && v.Parent != scene.None && v.StrayS == 0 {
		return v.Host
	}
	return v.Echo
}

// driftsOf returns the way from each vessel to the furthest source that has drifted from it, or to the echo that it has left.
func driftsOf(vessels []state.Vessel, s *scene.Scene) map[int32]gaussian.Vector {
	drifts := map[int32]gaussian.Vector{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return leftBehind(v) != scene.None }) {
		v, group := &vessels[g], &s.Groups[g]
		left := leftBehind(v)
		if group.Standing == scene.Ended {
			continue
		}
		d := group.From(&s.Groups[left].Point, group.Scale)
		for _, end := range [...]int32{g, left} {
			if d.LengthM2() > drifts[end].LengthM2() {
				drifts[end] = d
			}
		}
	}
	return drifts
}

// confusion returns what the chance of a mix-up adds to a covariance: Σ p dd', where d is the way to a neighbour. The sites'
// own trackers confuse close vessels, and so may we, and no report says so. It also reports whether a mix-up is likely.
func confusion(g int32, neighbours []bool, s *scene.Scene) (spread gaussian.Plane, likely bool) {
	// The chance is this much on top of a neighbour, and falls by e with each such squared distance. Beside a broadcast it is
	// put higher: there it costs little area, and tips the gains to the one source that is surely of this vessel.
	const darkChance, broadcastChance, falloff, gate = 0.015, 0.6, 10, 36
	group, mostChance := &s.Groups[g], darkChance
	if group.MMSI != 0 {
		if tether.OnlyBroadcasts(group, s) {
			return spread, false
		}
		mostChance = broadcastChance
	}
	eastM, northM := math.Sqrt(2*gate*group.Cov[gaussian.EE]), math.Sqrt(2*gate*group.Cov[gaussian.NN])
	for h := range s.Around(&group.Point, group.Scale, eastM, northM) {
		if h == g || !neighbours[h] {
			continue
		}
		d, sum := s.Groups[h].From(&group.Point, group.Scale), group.Cov
		sum.AddScaled(1, &s.Groups[h].Cov)
		if distance, _ := sum.Distance(d); distance < gate {
			spread = spread.Plus(mostChance*portable.Exp(-distance/falloff), gaussian.Outer(d.E, d.N))
			likely = likely || distance < falloff
		}
	}
	return spread, likely
}

// followOffsets brings up to date each source's slow offset from the others, and reports whether any is astray.
// It takes three feeds to say which one is. With fewer, or a smaller offset, one that far outclaims the rest is widened towards them.
func followOffsets(v *state.Vessel, g *scene.Group, stepS uint8, s *scene.Scene, sites local.Sites) (astray bool) {
	const gainPerS, mostGain, fewestFeeds, sharp = 0.2, 0.7, 2.5, 4
	const strainedFrom, strainedFully, astrayAbove = 4, 9, 12 // squared distances
	gain := min(mostGain, gainPerS*float64(stepS))
	for _, i := range g.Members {
		source := &s.Sources[i]
		t := sites.TrackOf(source)
		if t.Astray, t.Strain = source.Discredited, 0; t.Astray || v.Feeds < state.Corroborated || source.Standing != scene.Current {
			continue
		}
		// A radar about as sharp as all the rest together would take the weight, so it is held against them alone.
		others := &g.Consensus
		if !source.Hearsay && source.Area*source.Area < sharp*g.Cov.PositionDet() {
			others = new(scene.Consensus)
			if s.Without(others, g, source.Site); others.Voices == 0 {
				continue
			}
		}
		d := source.From(&others.Point, others.Scale)
		east, north := float64(t.Offset[0]), float64(t.Offset[1])
		east, north = east+float64(gain*(d.E-east)), north+float64(gain*(d.N-north))
		t.Offset = [2]float32{float32(east), float32(north)}
		misfit := source.Cov.Position().Plus(1, others.Cov.Position()).Plus(1, g.Spread).Distance(east, north)
		if !source.Hearsay && sharp*source.Area*source.Area < others.Cov.PositionDet() && canTell(others, east, north) {
			t.Strain = uint8(math.MaxUint8 * max(0, min(1, (misfit-strainedFrom)/(strainedFully-strainedFrom))))
		}
		if source.Broadcast { // tracks that slide from boat to boat say less against a fix, and would put its name on a neighbour
			misfit /= 1 + float64(g.Mixing)
		}
		t.Astray = misfit > astrayAbove && v.Feeds >= fewestFeeds
		astray = astray || t.Astray && !state.HasOther(g, s, source)
	}
	return astray
}

// canTell reports whether witnesses are sharp enough along an offset for it to be held against a sharper source.
// A lone camera's range is often a hundred metres out for a minute, and would drag an honest radar's track half as far.
func canTell(witnesses *scene.Consensus, east, north float64) bool {
	const vaguestM = 25
	return vaguestM*vaguestM*witnesses.Cov.Position().Distance(east, north) > float64(east*east)+float64(north*north)
}
