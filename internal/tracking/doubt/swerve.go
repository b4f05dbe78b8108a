package doubt

import (
	"math"

	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
)

// Where a receiver hears only one message in several, minutes pass between fixes. A leap of some hundred metres is then no longer
// impossible, and the ellipse of the old fix, reckoned on, even allows for it. But few honest vessels are so far from where the
// velocities of both fixes put them. So such a broadcast is not flagged, and its ellipse leans back that way for some minutes.

// swerveChance puts the place that a broadcast has swerved from just inside its 99% ellipse.
const swerveChance = 0.125

// followSwerve holds a broadcast's newest fix against the one before.
func (q *inquiry) followSwerve(g int32, sites local.Sites) {
	const keptMs = 300_000
	v, t := &q.vessels[g], extent.NewestBroadcast(&q.Groups[g], sites)
	if t == nil {
		return
	}
	s := &v.Told.Swerve
	if t.MeasuredMs() > s.Last.TimeMs {
		moveTo(s, measured(q.now, t))
	}
	if v.IsBorneOut() || v.Leap.IsPlain() || q.now.TimeMs-s.AfterMs > keptMs {
		s.Leap = local.Leap{}
	}
}

// measured returns a local track's fix as it was before its site reckoned it on.
func measured(now *state.Moment, t *local.Track) state.Fix {
	point := now.PointOf(t.Report, t.TimeMs, t.MeasuredMs())
	lat, lon := now.Place(&point)
	return state.Fix{TimeMs: t.MeasuredMs(), Lat: lat, Lon: lon, Ve: point.Ve, Vn: point.Vn}
}

func moveTo(s *state.Swerve, next state.Fix) {
	const usualTurn = 0.25 // a turn is seldom further than this share of the gap from its middle
	last, seconds := s.Last, float64(next.TimeMs-s.Last.TimeMs)/1000
	if s.Last = next; last.TimeMs == 0 {
		return
	}
	way := last.WayTo(&next, seconds)
	turn := gaussian.Vector{E: way.U * seconds, N: way.V * seconds}
	step := way.Plus(-0.5, turn)
	switch stepM := math.Sqrt(step.LengthM2()); {
	case s.IsUndoneBy([2]float64{step.E, step.N}), stepM > state.HiddenWithinM: // so far off, it is a leap or a namesake
		s.Leap = local.Leap{}
	case stepM > local.LeapM+float64(usualTurn*math.Sqrt(turn.LengthM2())) && next.TimeMs-last.TimeMs > scan.MovingBroadcastMs:
		s.Leap = local.Leap{WayM: [2]float32{s.WayM[0] + float32(step.E), s.WayM[1] + float32(step.N)}, AfterMs: next.TimeMs}
	}
}
