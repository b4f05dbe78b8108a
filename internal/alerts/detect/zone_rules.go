package detect

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// speedingForMs is how long a vessel must be surely over a limit, so that one bad velocity raises nothing.
const speedingForMs = 10_000

func (z *zone) hasRules() bool { return z.MostKnots > 0 || z.LongestStayS > 0 || z.gate != nil }

// checkRules holds a vessel near a zone to all that it asks besides entry. Each rule has its own alert.
func (s *scene) checkRules(z *zone, i int) {
	if t := &s.Tracks[i]; plane.Broadcasts(t) && slices.Contains(z.ExemptMMSI, t.MMSI) {
		return
	}
	if z.MostKnots > 0 {
		s.checkSpeed(z, i)
	}
	if z.LongestStayS > 0 {
		s.checkStay(z, i)
	}
	if z.gate != nil {
		s.checkLine(z, i)
	}
}

// breach is apart from the vessel's entry, since no zone's id has a zero byte.
func (s *scene) breach(z *zone, i int, rule api.ZoneRule) conditions.Subject {
	return conditions.Subject{Kind: api.AlertZone, Tracks: [2]string{s.Tracks[i].ID}, Place: z.ID + "\x00" + string(rule)}
}

func (s *scene) holdBreach(z *zone, i int, rule api.ZoneRule, proofMs int64, what func() string) {
	s.hold(s.breach(z, i, rule), proofMs, s.position(i), func() api.Alert {
		alert := reason(api.Warning, "%s %s %s.", s.Vessels[i].Name(), what(), cmp.Or(z.Name, z.ID))
		alert.Zone, alert.Rule = z.ID, rule
		return alert
	})
}

// checkSpeed asks less of an open alert, so that a vessel which keeps about the limit raises only one.
func (s *scene) checkSpeed(z *zone, i int) {
	t, v, limit := &s.Tracks[i], s.Vessels[i], float64(z.MostKnots*knotMps)
	speed := plane.SpeedOf(&v.Fix)
	if max(speed, v.MadeGood.Length()) <= limit {
		return
	}
	slack := s.speedSlack(i)
	isSure := speed-slack > limit && !s.isUnplaced(i) && z.ring.Contains(t.Lat, t.Lon)
	if isSure || speed+slack > limit && s.conditions.Raised(s.breach(z, i, api.RuleSpeed)) && z.touches(t) {
		s.holdBreach(z, i, api.RuleSpeed, speedingForMs, func() string {
			if math.Round(speed/knotMps) <= z.MostKnots {
				return fmt.Sprintf("now makes %.0f knots, but has been over the limit of %g in", speed/knotMps, z.MostKnots)
			}
			return fmt.Sprintf("makes %.0f knots, over the limit of %g in", speed/knotMps, z.MostKnots)
		})
	}
}

// speedSlack is how far a vessel's speed may be from what was last measured. Most of a velocity's sigma allows for a turn, which changes
// no speed. So it counts only up to an ordinary error if the vessel has stated that speed twice, or has kept it up for some time.
func (s *scene) speedSlack(i int) float64 {
	const statedMps, keptUpMps = 0.5, 0.75
	t, v := &s.Tracks[i], s.Vessels[i]
	speed, slack := plane.SpeedOf(&v.Fix), float64(2*plane.SigmaMps(&v.Fix))
	switch {
	case plane.Broadcasts(t) && t.Flags&api.Disputed == 0:
		slack = min(slack, 2*statedMps)
	case s.ageMs(i) >= fleet.EstablishedMs:
		slack = min(slack, 2*keptUpMps+max(0, speed-v.MadeGood.Length()))
	}
	if plane.Broadcasts(t) { // one broadcast can be wrong, and stand for longer than the proof
		return min(float64(2*plane.SigmaMps(&t.State)), slack+max(0, speed-v.Stated.EarlierMps))
	}
	return slack
}

// checkStay goes on counting while a track coasts, or lies on the boundary.
func (s *scene) checkStay(z *zone, i int) {
	t := &s.Tracks[i]
	if z.ring.Contains(t.Lat, t.Lon) && !s.isUnplaced(i) || s.conditions.Begun(s.breach(z, i, api.RuleStay)) && z.touches(t) {
		s.conditions.Reopen(s.breach(z, i, api.RuleStay), 1000*z.LongestStayS)
		s.holdBreach(z, i, api.RuleStay, 1000*z.LongestStayS, func() string {
			return fmt.Sprintf("has stayed for over the %.5g minutes allowed in", float64(z.LongestStayS)/60)
		})
	}
}

// checkLine keeps its alert open while the hull may lie across the line, so that a vessel which swings there raises only one.
func (s *scene) checkLine(z *zone, i int) {
	t, what := &s.Tracks[i], "has crossed the line of"
	switch {
	case s.conditions.Raised(s.breach(z, i, api.RuleLine)) && z.gate.liesUnder(t):
	case s.isUnplaced(i):
		return
	case s.mayHaveCrossedUnseen(z.gate, i):
		what = "was out of sight, and may have crossed the line of"
	case !s.hasJustCrossed(z.gate, i):
		return
	}
	s.holdBreach(z, i, api.RuleLine, 0, func() string { return what })
}

// liesUnder reports whether some of a hull may be across an edge.
func (z *zone) liesUnder(t *api.Track) bool {
	return slices.ContainsFunc(extremesOf(t), func(p plane.Point) bool { return z.ring.Crosses(t.Lat, t.Lon, p.Lat, p.Lon) })
}
