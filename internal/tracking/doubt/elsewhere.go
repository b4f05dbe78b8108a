package doubt

import (
	"math"
	"slices"
	"sync"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/follow"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A false broadcast, or a dragged track, leaves two traces: a claim that other sites do not bear out, and nearby a vessel that
// they see and the claimant does not. Neither proves anything, since land and larger hulls hide honest vessels. So nothing is
// decided. Each such vessel gets a probability p of being the one that is meant, and Σ p dd' is added to the claim's covariance,
// where d is the way to it. A wrong guess then costs a squared distance of 1/p, and not one of many thousands.

// addSuspicion allows for one more place, with some odds.
func addSuspicion(c *state.Suspicion, odds float64, d gaussian.Vector) {
	const roundness = 0.01 // since that place moves, and may be a wrong guess too
	c.Falseness += odds
	c.Elsewhere = c.Elsewhere.Plus(odds, gaussian.Outer(d.E, d.N).Plus(roundness, gaussian.Round(d.LengthM2())))
}

// A false broadcast is usually about this far from its vessel.
const usualLieM = 1200

// addAnywhere allows for a sender that nothing points to. It is too slight to flag a vessel.
func addAnywhere(c *state.Suspicion) {
	const odds = 0.25
	c.Falseness += odds
	c.Elsewhere = c.Elsewhere.Plus(odds, gaussian.Round(usualLieM*usualLieM/2))
}

// weighSuspicion moves a vessel's suspicion towards one second's odds. A doubt outlasts passing clutter, but not being borne out. It fades
// most slowly while nothing sees the vessel, since an old fix or a turn hides for a while that its sender keeps station.
// Nor is it cleared by an echo that has come from elsewhere, and may only be passing.
func weighSuspicion(v *state.Vessel, odds *state.Suspicion, g *scene.Group, s *scene.Scene) {
	const usualGain, borneOutGain, unseenGain, worthKeeping = 0.2, 0.7, 0.06, 0.012
	// A doubt that has faded below the second leaves a gross error gross, and only costs area. One that is growing is kept from the first.
	const faintest, faded = 4e-3, 0.01
	gain := usualGain
	switch {
	case v.IsBorneOut():
		gain = borneOutGain
	case v.Falseness <= worthKeeping:
	case v.Sightings == 0 && odds.Falseness == 0, v.Sightings > 0 && odds.Falseness < v.Falseness && follow.HasOnlyMetEchoes(g, s, follow.JustMetS):
		gain = unseenGain
	}
	share := gain / (1 + odds.Falseness)
	v.Falseness = float64((1-gain)*v.Falseness) + float64(share*odds.Falseness)
	v.Elsewhere = gaussian.Plane{}.Plus(1-gain, v.Elsewhere).Plus(share, odds.Elsewhere)
	if v.Falseness < faintest || v.Falseness < faded && odds.Falseness == 0 {
		v.Falseness, v.Elsewhere = 0, gaussian.Plane{}
	}
	v.Likeliest = odds.Likeliest
	if v.KeptS++; odds.Twin == scene.None || odds.Twin != v.Twin {
		v.Twin, v.KeptS = odds.Twin, 0
	}
}

// inquiry looks for the other places where a scene's vessels may be.
type inquiry struct {
	*scene.Scene
	namesakes func() *lookup.Table[uint32] // see namesakesIn
	vessels   []state.Vessel
	now       *state.Moment
	senders   nearby.Index // the vessels that are seen, and have no broadcast that is surely their own
	displaced displacements
	doubted   map[uint32]bool // the broadcasts that have gone unseen, or left their echoes
	unseen    []float64       // by site: the broadcasts that it passes on from within its range, and that nothing sees
	anySeen   bool
}

// newInquiry also brings the vessels' courses up to date.
func newInquiry(vessels []state.Vessel, s *scene.Scene, now *state.Moment) *inquiry {
	q := &inquiry{Scene: s, vessels: vessels, now: now, displaced: displacementsOf(vessels, s), doubted: map[uint32]bool{}, unseen: make([]float64, len(s.Sites))}
	q.namesakes = sync.OnceValue(func() *lookup.Table[uint32] { return namesakesIn(s) })
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		if group := &s.Groups[g]; group.Voices > 0 {
			if v.Steer(&group.Point, &group.Cov); v.Dark && !group.Passive {
				followLeg(&v.Leg, &group.Point, now.StepS(int(g)))
			}
			stoodS := min(int64(now.StepS(int(g))), (now.TimeMs-v.Fix.TimeMs)/scan.SecondMs) // with no news, while it rested
			for ; stoodS > 1 && !group.Passive; stoodS-- {
				v.Steer(&group.Point, &group.Cov)
			}
		}
	})
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		if v.Shown && v.Sightings > 0 && maySendAnother(v, group) {
			q.senders.Add(&group.Point, int32(g))
		}
		if group.MMSI != 0 && (v.Told.IsInDoubt() || v.Echo != scene.None) {
			q.doubted[group.MMSI] = true
		}
		if v.Sightings > 0 {
			q.anySeen = true
			continue
		}
		for source := range s.Voices(group) {
			if isRelayedFromCover(now, source) {
				q.unseen[source.Site]++
			}
		}
	}
	q.senders.Sort()
	return q
}

func followLeg(l *state.Leg, p *gaussian.Point, seconds uint8) {
	const longestS, plainTurnMps = 120, 1.5
	gap := gaussian.Vector{E: p.Ve - float64(l.Ve), N: p.Vn - float64(l.Vn)}
	if l.SpanS == 0 || !(gap.LengthM2() < plainTurnMps*plainTurnMps) {
		*l = state.Leg{Ve: float32(p.Ve), Vn: float32(p.Vn), SpanS: 1}
		return
	}
	l.SpanS = min(l.SpanS+float32(seconds), longestS)
	gain := min(1, float64(seconds)/float64(l.SpanS))
	l.Ve, l.Vn = float32(float64(l.Ve)+float64(gain*gap.E)), float32(float64(l.Vn)+float64(gain*gap.N))
}

// maySendAnother reports whether a vessel has no broadcast that is surely its own.
func maySendAnother(v *state.Vessel, g *scene.Group) bool {
	return v.Dark || v.Conflict || g.MMSI == 0 || v.Told.IsInDoubt() || v.Echo != scene.None
}

// setAsideCopies takes the weight from a group's copies of its own fix, if that is astray, and of another's doubted broadcast,
// which they outlast where it has passed. An old copy is vague enough to seem sound.
func (q *inquiry) setAsideCopies(g *scene.Group, sites local.Sites) {
	fix := g.NewestFix()
	astray := fix != nil && !fix.Discredited && sites.TrackOf(fix).Astray
	if !astray && len(q.doubted) == 0 {
		return
	}
	for source := range q.Voices(g) {
		if own := source.MMSI == g.MMSI; source.Hearsay && (own && astray || !own && q.doubted[source.MMSI]) {
			sites.TrackOf(source).Astray = true
		}
	}
}

// oddsAgainst returns the odds of each other place where a vessel may be. Slight ones are passed over, so that the honest stay sharp.
func (q *inquiry) oddsAgainst(g int32) state.Suspicion {
	const slight = 0.03
	odds := state.NoSuspicion
	switch v, group := &q.vessels[g], &q.Groups[g]; {
	case v.Host != scene.None && v.WholeID == 0, v.CallsForHelp(group):
	case group.MMSI != 0:
		if !v.IsBorneOut() || v.Told.IsInDoubt() || isUnmatched(&v.Told) {
			odds = q.sendersOf(g)
		}
		q.addDisplacedSender(&odds, g)
	case v.IsBorneOut():
	case group.Passed != 0 && v.Sightings == 0:
		odds = q.sendersOf(g)
	case v.Silence > state.UnseenVotes*v.Feeds:
		odds = q.missedBy(g)
	}
	if q.mayBeCarriedOn(g) {
		const carriedS = 30 // for which it may have been, before any of its present labels
		odds.Falseness++
		odds.Elsewhere = odds.Elsewhere.Plus(carriedS*carriedS, gaussian.Round(q.Groups[g].Speed2()))
	}
	if odds.Falseness < slight {
		return state.NoSuspicion
	}
	return odds
}

// mayBeCarriedOn reports whether a group may be only an old track that a loop hands round, under a new label at each hop:
// only overconfident sites have it, and others should, or have its MMSI elsewhere.
func (q *inquiry) mayBeCarriedOn(g int32) bool {
	v, group := &q.vessels[g], &q.Groups[g]
	if v.CallsForHelp(group) || !state.IsUnderWay(group) || !v.Conflict && v.Silence <= state.UnseenVotes {
		return false
	}
	for source := range q.Voices(group) {
		if !q.now.IsOverconfident(int(source.Site)) {
			return false
		}
	}
	return true
}

// sendersOf returns the odds that each dark vessel nearby is the one that sends a broadcast.
func (q *inquiry) sendersOf(g int32) state.Suspicion {
	const reachM, likely, poorFit = 2500, 0.6, 0.2
	group, prior := &q.Groups[g], max(q.oddsOfLying(g), q.oddsFromItsPast(g))
	each, count, best := state.NoSuspicion, 0.0, 0.0
	unmatched := isUnmatched(&q.vessels[g].Told)
	if prior == 0 && !unmatched {
		return each
	}
	for h := range q.senders.Within(&group.Point, group.Scale, reachM, reachM) {
		if h == g {
			continue
		}
		fit, rarity := q.compareCourses(g, h)
		d := q.Groups[h].From(&group.Point, group.Scale)
		nearness := usualLieM / max(usualLieM, math.Sqrt(d.LengthM2())) // a longer offset is spread over a longer ring
		odds := float64(nearness * fit * rarity)
		addSuspicion(&each, odds, d)
		if count += nearness; odds > best {
			each.Likeliest, best = h, odds
		}
	}
	prior /= math.Sqrt(max(1, count)) // among many, some keep station by chance
	if unmatched {
		prior = max(prior, leastOddsUnmatched(&q.vessels[g].Told, group)/max(poorFit, each.Falseness))
	}
	odds := state.Suspicion{Falseness: prior * each.Falseness, Elsewhere: gaussian.Plane{}.Plus(prior, each.Elsewhere), Twin: scene.None, Likeliest: each.Likeliest}
	if prior*best > likely*(1+odds.Falseness) {
		odds.Twin = each.Likeliest
	}
	return odds
}

// oddsOfLying returns the odds that a broadcast is false, from who does and does not see it. Votes count by their
// square root, since what hides a vessel from one radar, or misleads it, often does the same to the next.
func (q *inquiry) oddsOfLying(g int32) float64 {
	const prior, perSilence, most, perSighting, perFirmness = 0.01, 4.8, 7, 3.5, 0.035
	v, silence := &q.vessels[g], q.vessels[g].Silence
	for source := range q.Voices(&q.Groups[g]) {
		if v.Sightings == 0 && isRelayedFromCover(q.now, source) {
			silence += float64(q.silenceOfRelay(source.Site) * float64(source.Worth))
		}
	}
	if silence == 0 {
		return 0
	}
	sightings := v.Sightings
	if v.IsOutvoted() {
		sightings = 0
	}
	masked, unseen := q.surroundings(g)
	against := min((portable.Exp(min(perSilence*math.Sqrt(silence), most))-1)/unseen, 1/masked)
	return prior * against * portable.Exp(-max(perSighting*math.Sqrt(sightings), perFirmness*v.FirmnessWith(&q.Groups[g])))
}

// silenceOfRelay returns how much it says against a broadcast that a radar passes it on and nothing sees it.
// Liars are few, so it says less where that is the lot of many of the radar's tracks.
func (q *inquiry) silenceOfRelay(site int32) float64 {
	const most, rare = 0.6, 0.1
	return most * min(1, rare*float64(len(q.Sites[site].Sources))/q.unseen[site])
}

// isRelayedFromCover reports whether a source is a broadcast that a radar passes on from within its range. Whether that radar
// also sees the vessel cannot be told.
func isRelayedFromCover(now *state.Moment, source *scene.Source) bool {
	return source.Hearsay && isInCover(now, source.Site, &source.Point, source.Scale)
}

// isInCover reports whether a site is a radar that has a point well within its range.
func isInCover(now *state.Moment, number int32, p *gaussian.Point, scale geo.Scale) bool {
	return now.Sites[number].Kind == coast.Radar && isInRange(now, number, p, scale)
}

// isInRange reports whether a site is a radar or a camera that has a point well within its range.
func isInRange(now *state.Moment, number int32, p *gaussian.Point, scale geo.Scale) bool {
	const surely = 0.9
	site := &now.Sites[number]
	mast, rangeM := gaussian.Point{Lat: site.Lat, Lon: geo.WrapLon(site.Lon - now.Meridian())}, surely*site.RangeM
	return site.Kind != coast.AIS && !site.Moving && p.From(&mast, scale).LengthM2() < rangeM*rangeM
}

// surroundings returns how well a neighbour explains that radars miss a broadcasting vessel, by taking the two for one;
// and the number of broadcasts around it, with its own, that nothing sees, as in a harbour behind a headland.
func (q *inquiry) surroundings(g int32) (masked, unseen float64) {
	const reachM, pointM, hullM = 300, 12, 25
	group, blurM := &q.Groups[g], pointM+float64(hullM*q.now.Hulls.Share)
	unseen = 1
	for h := range q.Around(&group.Point, group.Scale, reachM, reachM) {
		switch other := &q.Groups[h]; {
		case h == g:
		case q.vessels[h].Sightings > 0:
			d := other.From(&group.Point, group.Scale)
			fit, rarity := q.compareCourses(g, h)
			masked = max(masked, fit*rarity*portable.Exp(-gaussian.Round(blurM*blurM).Plus(2, other.Spread).Distance(d.E, d.N)/2))
		case other.MMSI != 0 && q.vessels[h].Host == scene.None:
			unseen++
		}
	}
	return masked, unseen
}

// compareCourses says how well two vessels keep station, from 0 to about 1, and how seldom two of their speed do so by chance.
// A turn or a mix-up upsets the means for a while, so the present velocities count a little, and the tails are Student's.
func (q *inquiry) compareCourses(g, h int32) (fit, rarity float64) {
	const present, variety = 0.03, 0.15 // the last is how much traffic differs, as a share of its speed
	student := func(squared float64) float64 {
		tail := 1 + float64(squared/4)
		return 1 / (tail * tail * tail)
	}
	own, other := &q.Groups[g], &q.Groups[h]
	a, b := q.vessels[g].ClaimedCourse(own), &q.vessels[h].Course
	variance := state.CorrelatedS/a.Precision + state.CorrelatedS/b.Precision
	fit = student(gaussian.Round(variance).Distance(a.MeanVe-b.MeanVe, a.MeanVn-b.MeanVn))
	fit += float64(present * student(own.Cov.Speed().Plus(1, other.Cov.Speed()).Distance(own.Ve-other.Ve, own.Vn-other.Vn)))
	return fit, 1 + variety*variety*own.Speed2()/variance
}

// missedBy returns the odds that a lone track is its site's wrong idea of each vessel that others see and that site does not.
func (q *inquiry) missedBy(g int32) state.Suspicion {
	const each, reachM, driftMps, gate = 0.3, 1000, 2, 10
	odds, group := state.NoSuspicion, &q.Groups[g]
	within := group.Cov.Speed().Plus(1, gaussian.Round(driftMps*driftMps))
	for h := range q.Around(&group.Point, group.Scale, reachM, reachM) {
		other := &q.Groups[h]
		if h == g || q.vessels[h].Feeds < state.Corroborated || within.Distance(other.Ve-group.Ve, other.Vn-group.Vn) > gate {
			continue
		}
		if slices.ContainsFunc(group.Members, func(i int32) bool { return !q.Reports(other, q.Sources[i].Site) }) {
			addSuspicion(&odds, each, other.From(&group.Point, group.Scale))
		}
	}
	return odds
}
