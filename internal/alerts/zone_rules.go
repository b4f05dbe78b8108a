package alerts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"coastpic/api"
)

// speedingForMs is how long a vessel must be surely over a limit, so that one bad velocity raises nothing.
const speedingForMs = 10_000

func (z *zone) hasRules() bool { return z.MostKnots > 0 || z.LongestStayS > 0 || z.gate != nil }

// checkRules holds a vessel near a zone to all that it asks besides entry. Each rule has its own alert.
func (s *scene) checkRules(z *zone, i int) {
	if t := &s.tracks[i]; broadcasts(t) && slices.Contains(z.ExemptMMSI, t.MMSI) {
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
func (s *scene) breach(z *zone, i int, rule api.ZoneRule) subject {
	return subject{Kind: api.AlertZone, Tracks: [2]string{s.tracks[i].ID}, Place: z.ID + "\x00" + string(rule)}
}

// pool is the kind whose room a condition takes. Stays have their own, since every vessel inside has one, and long after it has left.
func (s subject) pool() api.AlertKind {
	if s.Kind == api.AlertZone && strings.HasSuffix(s.Place, "\x00"+string(api.RuleStay)) {
		return api.AlertZone + " " + api.AlertKind(api.RuleStay)
	}
	return s.Kind
}

func (s *scene) holdBreach(z *zone, i int, rule api.ZoneRule, proofMs int64, what func() string) {
	s.hold(s.breach(z, i, rule), proofMs, s.position(i), func() api.Alert {
		alert := reason(api.Warning, "%s %s %s.", s.vessels[i].name(), what(), cmp.Or(z.Name, z.ID))
		alert.Zone, alert.Rule = z.ID, rule
		return alert
	})
}

// checkSpeed asks less of an open alert, so that a vessel which keeps about the limit raises only one.
func (s *scene) checkSpeed(z *zone, i int) {
	t, speed, limit := &s.tracks[i], s.glances[i].speed, float64(z.MostKnots*knotMps)
	slack := float64(2 * sigmaMps(&t.State))
	if speed+slack <= limit {
		return
	}
	isSure := speed-slack > limit && !s.isDoubtful(i) && z.ring.Contains(t.Lat, t.Lon)
	if isSure || s.conditions.raised(s.breach(z, i, api.RuleSpeed)) && z.touches(t) {
		s.holdBreach(z, i, api.RuleSpeed, speedingForMs, func() string {
			return fmt.Sprintf("makes %.0f knots, over the limit of %g in", speed/knotMps, z.MostKnots)
		})
	}
}

// checkStay goes on counting while a track coasts, or lies on the boundary.
func (s *scene) checkStay(z *zone, i int) {
	t := &s.tracks[i]
	if z.ring.Contains(t.Lat, t.Lon) && !s.isDoubtful(i) || s.conditions.begun(s.breach(z, i, api.RuleStay)) && z.touches(t) {
		s.holdBreach(z, i, api.RuleStay, 1000*z.LongestStayS, func() string {
			return fmt.Sprintf("has stayed for over the %.5g minutes allowed in", float64(z.LongestStayS)/60)
		})
	}
}

// checkLine keeps its alert open while the hull may lie across the line, so that a vessel which swings there raises only one.
func (s *scene) checkLine(z *zone, i int) {
	t, what := &s.tracks[i], "has crossed the line of"
	switch {
	case s.conditions.raised(s.breach(z, i, api.RuleLine)) && z.gate.liesUnder(t):
	case s.isDoubtful(i):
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
	return slices.ContainsFunc(extremesOf(t), func(p point) bool { return z.ring.Crosses(t.Lat, t.Lon, p.Lat, p.Lon) })
}
