package detect

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/parallel"
)

// limits say which passes are too close, and how far ahead to look for them.
type limits struct{ gapM, aheadS float64 }

var defaultLimits = limits{gapM: 50, aheadS: 45}

// journal/alert-thresholds.md and few-alerts.md have what each of these buys.
// leastClosingMps leaves out vessels that hardly close, such as two in one lane.
const leastClosingMps = 1.5

// Two ships that will touch need only be closing steadily, at this.
const steadyMps = 2 * plane.CreepingMps

// A pass must have this chance of being too close to raise an alert: the first if both vessels broadcast, since they
// can then see each other's course, and often shave it fine on purpose. The third keeps an alert open.
const heardChance, darkChance, keptChance = 0.45, 0.12, 0.03

// Where only receivers follow them, fixes are too far apart to show a vessel following a bend.
const unsightedChance = 0.6

// Hulls that will be nearer than this are on course to collide, given their tracks' errors.
const touchingM = 20

// However wide the ellipses, a pass that is predicted this far outside the limit is not worth reading of.
const doubtM = 90

// An alert takes this long to prove, so it is foreseen that much sooner than it is due.
const provedInS = 2

// togetherM keeps a pair's alert open, so that an escort raises one and not one for each turn.
const togetherM = 300

// harbourMps is more than any harbour allows, so a pass at that speed is never routine.
const harbourMps = 7

// detectCollisions looks at each pair once, from the faster vessel's side, since that bounds how far off the other can be.
// A search has its bounds. So all look as far as the default limits first, and only then as far as some zones' wider ones.
func detectCollisions(s *scene) {
	s.findAlertedPairs()
	spent, further := spending{}, []lookout(nil)
	for _, o := range s.sift(s.Grid.Len(), s.usualLookout) {
		s.meetAll(o, spent)
		if o.reach != o.l {
			further = append(further, lookout{track: o.track, reach: o.l, l: o.l})
		}
	}
	for _, o := range s.sift(len(further), func(k int, o *lookout) bool {
		*o = further[k]
		return true
	}) {
		s.meetAll(o, spent)
	}
	for _, c := range s.crowds {
		s.holdCrowd(c)
	}
	parallel.Each(len(s.conditions.All), fleet.Batch, func(k int) { s.followParted(&s.conditions.All[k]) })
}

// usualLookout takes the tracks in the grid's order, so that neighbours are looked at together.
func (s *scene) usualLookout(k int, o *lookout) (wanted bool) {
	i := s.Grid.At(k).Track()
	if !s.Grid.At(k).IsMoving() || s.isDoubtful(i) {
		return false
	}
	// The faster of two makes at least half of their closing speed.
	if g := &s.Glances[i]; g.Speed < leastClosingMps/2 && g.LengthM < smallCraftM {
		return false
	}
	l := s.limitsAt(s.position(i))
	*o = lookout{track: i, reach: limits{min(l.gapM, defaultLimits.gapM), min(l.aheadS, defaultLimits.aheadS)}, l: l}
	return true
}

// followParted brings up to date an alert whose danger is over, so that none ends on "to collide in 37 s".
func (s *scene) followParted(c *conditions.Condition) {
	if c.Subject.Kind != api.AlertCollision || c.Alert == nil || c.HeldMs == s.TimeMs || c.Subject.Tracks[0] == "" {
		return
	}
	i, first := s.Place(c.Subject.Tracks[0])
	j, second := s.Place(c.Subject.Tracks[1])
	var alert api.Alert
	var at plane.Point
	switch {
	case first && second && i != j:
		at, alert = s.position(i), s.describe(s.encounterOf(i, j))
	case first && c.Subject.Place != "":
		at, alert = s.position(i), reason(api.Caution, "%s is no longer on course to collide with any of the crowd.", s.Vessels[i].Name())
	default:
		at, alert = calls.LatestPlace(c.Alert), reason(api.Caution, "They are no longer both in the picture. When it was raised: %s", c.Alert.Reason)
	}
	if alert.Lat, alert.Lon = at.Lat, at.Lon; alert.Tracks == nil {
		alert.Tracks = c.Alert.AtLatest().Tracks
	}
	c.Follow(alert)
}

// meetAll holds a lookout's passes, as far as the sites can pay for them.
func (s *scene) meetAll(o *lookout, spent spending) {
	a := &s.Glances[o.track]
	own := accountOf(a, a)
	if o.givenUp && !spent.isSpent(own) {
		spent.charge(own, s.search(o, math.MaxInt))
	}
	overlooked := o.givenUp || o.cutShort
	for _, m := range o.meetings {
		payer := accountOf(a, &s.Glances[m.track])
		if spent.isSpent(payer) {
			overlooked = true
			continue
		}
		if m.verdict == nil {
			m.verdict = new(verdict)
			spent.charge(payer, 1)
			if !s.judge(m.verdict, min(o.track, m.track), max(o.track, m.track), o.l) {
				continue
			}
		}
		if s.checkPass(m.verdict, o.l) {
			spent.charge(payer, closePassCost)
		}
	}
	if overlooked {
		s.conditions.Overlook(api.AlertCollision, a.Point)
	}
}

// watersAhead returns a circle that holds the slower vessels which one could meet within a reach.
func (s *scene) watersAhead(i int, reach limits) (middle plane.Point, radiusM float64) {
	const fastestCraftMps = 40
	g := &s.Glances[i]
	runM := float64(min(g.Speed, fastestCraftMps) * reach.aheadS)
	return g.Moved(g.Velocity.Times(runM / g.Speed)), runM + reach.gapM + float64((g.LengthM+s.LongestM)/2)
}

// isSlower settles a tie by the vessels' places.
func isSlower(j int, itsSpeed float64, i int, speed float64) bool {
	return itsSpeed < speed || itsSpeed == speed && j < i
}

// limitsAt returns the limits of the first zone, by id, that sets each at a place.
func (s *scene) limitsAt(p plane.Point) limits {
	var l limits
	for i := range s.zones {
		if z := &s.zones[i]; z.CollisionM+z.CollisionS > 0 && z.ring.Contains(p.Lat, p.Lon) {
			l = limits{cmp.Or(l.gapM, z.CollisionM), cmp.Or(l.aheadS, z.CollisionS)}
		}
	}
	return limits{cmp.Or(l.gapM, defaultLimits.gapM), cmp.Or(l.aheadS, defaultLimits.aheadS)}
}

// encounter is the pass of the tracks at two places.
type encounter struct {
	pass
	i, j     int
	inS      float64
	sighted  bool // a radar or a camera follows either
	foreseen bool // they are closing, and will be closest within the look ahead
}

func (s *scene) encounterOf(i, j int) encounter {
	return encounter{pass: passOf(&s.Glances[i], &s.Glances[j], [2]plane.Hull{s.HullAt(i), s.HullAt(j)}), i: i, j: j}
}

func (e *encounter) rank() api.Rank {
	if e.gapM > touchingM {
		return api.Caution
	}
	return api.Warning
}

// leastChance is what raises an alert. Two broadcasts that have only just come within the look ahead must be more likely too close
// than not, since a pass that stays on the limit is still raised in good time. One that is predicted outside the limit waits likewise.
func (e *encounter) leastChance(a, b *api.Track, l limits) float64 {
	const earlyShare, earlyChance, wideShare = 0.89, 0.5, 0.8
	switch {
	case !e.sighted:
		return unsightedChance
	case e.gapM > l.gapM && e.inS > wideShare*l.aheadS:
		return earlyChance
	case !plane.Broadcasts(a) || !plane.Broadcasts(b):
		return darkChance
	case e.inS > earlyShare*l.aheadS:
		return earlyChance
	}
	return heardChance
}

// worseProofMs is how long a pair that has an alert must be on course to touch for a second one. A vessel that turns sweeps its
// course across its neighbour's, and the watch has been told. So the proof takes what time there is, but for a third of the look ahead.
func (e *encounter) worseProofMs(l limits) int64 {
	const leastMs = 3000
	return max(leastMs, int64(1000*(e.inS-l.aheadS/3)))
}

// foresee finds when a pass will be, and returns the chance that it is too close.
func (s *scene) foresee(e *encounter, l limits) (chance float64) {
	if e.gapM > l.gapM+doubtM || !s.areClosing(e) {
		return 0
	}
	e.inS, e.foreseen = e.pass.inS(l.aheadS + provedInS)
	if !e.foreseen {
		return 0
	}
	e.sighted = s.isSighted(e.i) || s.isSighted(e.j)
	return e.chance(&s.Tracks[e.i], &s.Tracks[e.j], l.gapM, e.inS, e.sighted)
}

// isSurelyWide is a quick test for a pass that is too far outside the limit to have the leastChance, whenever it comes.
func (s *scene) isSurelyWide(e *encounter, l limits) bool {
	const darkSigmas, heardSigmas = 1.2, 0.15 // beyond which a tail holds less than darkChance, and than heardChance
	if e.gapM <= l.gapM || e.gapM > l.gapM+doubtM {
		return e.gapM > l.gapM
	}
	a, b, sigmas := &s.Tracks[e.i], &s.Tracks[e.j], darkSigmas
	if s.Glances[e.i].Heard && s.Glances[e.j].Heard {
		sigmas = heardSigmas
	}
	return e.gapM-l.gapM > sigmas*max(e.sigmaM(a, b, 0), e.sigmaM(a, b, l.aheadS+provedInS))
}

// areClosing asks less of two ships that will touch and have been closing steadily, since each needs minutes to get clear.
// Two vessels of which neither is under way must also close steadily, since the tracks of moored ones wander as fast.
func (s *scene) areClosing(e *encounter) bool {
	a, b := &s.Glances[e.i], &s.Glances[e.j]
	switch {
	case e.closingMps >= leastClosingMps && max(a.Speed, b.Speed) >= plane.UnderWayMps:
		return true
	case e.closingMps < steadyMps, e.closingMps < leastClosingMps && (e.gapM > 0 || min(a.LengthM, b.LengthM) < smallCraftM):
		return false
	}
	return s.Vessels[e.j].MadeGood.Minus(s.Vessels[e.i].MadeGood).Dot(e.along) >= max(steadyMps, e.closingMps/2)
}

// proofMs is how long a pass must be alarming. A wave or a track's error puts two vessels that keep company on a
// collision course every few minutes, but only for a moment.
func (s *scene) proofMs(e *encounter, l limits) int64 {
	const companyMps = 1
	a, b := s.Vessels[e.i].MadeGood, s.Vessels[e.j].MadeGood
	switch {
	case min(a.Length(), b.Length()) >= plane.UnderWayMps && a.Minus(b).Length() < companyMps:
		return 6000
	case e.gapM > l.gapM:
		return 2000
	}
	return 1000
}

// isRoutine reports whether a close pass is a harbour's everyday work. No chart says where the
// harbours are, but the vessels that lie in them do.
func (s *scene) isRoutine(e *encounter, l limits) bool {
	const berthingMps, riverMps = 4, 11
	const clearS = 2.5 // the faster two vessels close, the more water they need between them
	i, j := e.i, e.j
	a, b := &s.Tracks[i], &s.Tracks[j]
	switch {
	case e.gapM > 0 && (plane.HasStatus(a, plane.StatusMoored) && s.isStopped(i) || plane.HasStatus(b, plane.StatusMoored) && s.isStopped(j)):
		return true
	case e.closingMps < berthingMps && s.eitherTends(i, j):
		return true
	case max(s.Glances[i].Speed, s.Glances[j].Speed) > harbourMps:
		return false
	case !e.sighted && l == defaultLimits && e.closingMps < riverMps && e.gapM > max(touchingM/2, clearS*e.closingMps) && areParallel(a, b):
		return true // as all must on a river or a canal
	case s.isNoBerthing(e):
		return false
	}
	meeting := s.position(i).Moved(plane.VelocityOf(&a.State).Times(e.inS))
	faster, _ := s.bySpeed(e) // is on its way, however slowly
	return s.isAmongBerths(meeting, faster, fleet.OnlySite(a), fleet.OnlySite(b))
}

func (s *scene) bySpeed(e *encounter) (faster, slower int) {
	if s.Glances[e.i].Speed < s.Glances[e.j].Speed {
		return e.j, e.i
	}
	return e.i, e.j
}

// isNoBerthing reports whether a pass is a danger even among berths. Vessels lie close there, but those that are both
// under way, or cannot hear each other, have no cause to touch, and none runs at a hull without slowing.
func (s *scene) isNoBerthing(e *encounter) bool {
	const rammingMps = 3
	faster, slower := s.bySpeed(e)
	switch {
	case !plane.Broadcasts(&s.Tracks[e.i]) || !plane.Broadcasts(&s.Tracks[e.j]):
		return e.gapM <= touchingM
	case s.Glances[slower].Speed >= plane.UnderWayMps:
		return e.gapM <= touchingM/2
	}
	return e.gapM <= 0 && e.closingMps >= rammingMps && !s.isSlowing(faster)
}

// areParallel reports whether two courses are within 30° of the same, or of opposite.
func areParallel(a, b *api.Track) bool {
	u, v := plane.VelocityOf(&a.State), plane.VelocityOf(&b.State)
	return min(u.Length(), v.Length()) > plane.StoppedMps && 2*math.Abs(u.Dot(v.Right())) <= u.Length()*v.Length()
}

func (s *scene) isSighted(i int) bool {
	return s.TimeMs-s.Vessels[i].Sighted.TimeMs <= 2*fleet.CurrentMs
}

// isAmongBerths reports whether two vessels are stopped near a place, besides one. Both may rest on the same one site only if the pass does too,
// or a site could invent a harbour around a collision that others see.
func (s *scene) isAmongBerths(place plane.Point, except int, witnesses ...string) bool {
	const harbourM, mostAsked = 300, 64
	stopped := slices.DeleteFunc(s.stoppedNear(place, harbourM, mostAsked), func(i int) bool { return i == except })
	if len(stopped) < 2 {
		return false
	}
	site := fleet.OnlySite(&s.Tracks[stopped[0]])
	return site == "" || slices.Contains(witnesses, site) || slices.ContainsFunc(stopped, func(i int) bool { return fleet.OnlySite(&s.Tracks[i]) != site })
}

// eitherTends reports whether one of two vessels may mean to come alongside the other.
func (s *scene) eitherTends(i, j int) bool {
	return s.isStopped(i) && s.isSlowing(j) || s.isStopped(j) && s.isSlowing(i) || plane.ComesAlongside(&s.Tracks[i]) || plane.ComesAlongside(&s.Tracks[j])
}

const knotMps = 1852.0 / 3600

// isSlowing reports whether a vessel makes a knot less than it has over the last minute or so.
func (s *scene) isSlowing(i int) bool {
	return s.Glances[i].Speed < s.Vessels[i].MadeGood.Length()-knotMps
}
