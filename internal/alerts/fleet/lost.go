package fleet

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
	"coastpic/internal/marks"
)

// EstablishedMs is how long a dark track must be followed to be worth remembering. Most that
// end sooner were breaking water.
const EstablishedMs = 15_000

// So many lost vessels are remembered. Those without an MMSI are counted apart, since they come and go far more often.
const mostLostNamed, mostLostDark = 8192, 2048

// So many more of each kind are kept while they are searched for, as when an outage takes a whole coast.
const spareLost = 32_768

// Lost is a vessel that has left the picture.
type Lost struct {
	Vessel     Vessel
	LostMs     int64
	ReturnedAs string // the track that is taken for it, by its motion alone
}

func (l *Lost) couldHaveReached(t *api.Track, timeMs int64) bool {
	const slackM = 500
	reachM := slackM + float64(plane.FastestMps*plane.SecondsOf(timeMs-l.Vessel.SeenMs)) + float64(3*(plane.SigmaM(&l.Vessel.Fix)+plane.SigmaM(&t.State)))
	return plane.PositionOf(&l.Vessel.Fix).DistanceM(plane.PositionOf(&t.State)) <= reachM
}

// trimLost forgets neighbours' vessels, manual and fleeting tracks, and the oldest vessels beyond the bounds.
func (f *Fleet) trimLost(established func(id string) bool) {
	isFleeting := func(l *Lost) bool {
		id := l.Vessel.ID
		return l.LostMs == f.TimeMs && l.LostMs-l.Vessel.BornMs < EstablishedMs && (established == nil || !slices.ContainsFunc(append(f.Register.Former(id), id), established))
	}
	room := map[bool]int{true: mostLostNamed, false: mostLostDark}
	slices.Reverse(f.Lost)
	f.Lost = ForgetLost(f.Lost, &f.Register, func(l *Lost) bool {
		named := l.Vessel.MMSI != 0
		if l.Vessel.wasSeenAbroad() || marks.IsManual(l.Vessel.ID) || !named && isFleeting(l) {
			return true
		}
		if room[named]--; f.TimeMs-l.LostMs > SearchMs {
			return room[named] < 0
		}
		if room[named] < -spareLost {
			f.Forgotten++
		}
		return room[named] < -spareLost
	})
	slices.Reverse(f.Lost)
}

// ForgetLost takes some vessels out of a list, which it reuses, and out of the register.
func ForgetLost(all []*Lost, register *identity.Register, forgets func(*Lost) bool) []*Lost {
	return slices.DeleteFunc(all, func(l *Lost) bool {
		forgotten := forgets(l)
		if forgotten {
			register.Apply(identity.Event{Kind: identity.Lost, ID: l.Vessel.ID})
		}
		return forgotten
	})
}

// HasInName reports whether a query, in capitals, is part of a vessel's MMSI or name.
func (v *Vessel) HasInName(query string) bool {
	text := ""
	if v.MMSI != 0 {
		text = calls.FormatMMSI(v.MMSI)
	}
	if v.Particulars != nil {
		text += "\n" + strings.ToUpper(v.Particulars.Name)
	}
	return strings.Contains(text, query)
}

// OverdueMs without a measurement raises the alert. It ends when the vessel returns, or after SearchMs.
const (
	OverdueMs = 40_000
	SearchMs  = 600_000
)

// FollowedMs is how long a dark vessel must have been followed to be missed. Few false echoes last as long.
const FollowedMs = 80_000

// AlongsideM is the gap between two hulls within which they lie alongside.
const AlongsideM = 60 // between hulls

// HasStandIn reports whether some track but one is where a missing vessel should be, and moves as it did.
// The vessel was then a second track of that one, or is hidden in its echo.
func (f *Fleet) HasStandIn(v *Vessel, except string) bool {
	const radiusM, clearM = 300, 45
	const likely = 0.5 // a track that is most likely clutter is vague enough to fit anything
	for j := range f.Grid.Near(v.Expected(f.TimeMs), radiusM) {
		t := &f.Tracks[j]
		offM := plane.PositionOf(&t.State).DistanceM(v.Expected(f.TimeMs))
		// A broadcast says just where its hull is, so one that is clear of the place is only passing.
		passing := offM > radiusM || plane.Broadcasts(t) && offM > float64(plane.LengthM(t)/2)+AlongsideM/2
		// A dark boat that has long been shown beside it, and still lies clear of the place, is neither.
		companion := !plane.Broadcasts(t) && v.SeenMs-max(v.BornMs, f.Vessels[j].BornMs) >= FollowedMs && offM > clearM
		if t.ID != except && t.Existence >= likely && !passing && !companion && v.fits(&t.State, f.TimeMs) {
			return true
		}
	}
	return false
}

// fits reports whether a state is where the vessel would be, moving as it did. The vessel is
// allowed a change of velocity in proportion to its speed.
func (v *Vessel) fits(now *api.State, timeMs int64) bool {
	const sigmas, manoeuvre = 2.5, 0.1
	const widestM = 25 // or a track that is wide for its hull, or for a doubt, would fit every vessel near it
	then, gapS := &v.Fix, plane.SecondsOf(timeMs-v.SeenMs)
	changeMps := plane.Vector{East: plane.SigmaMps(then), North: plane.SigmaMps(now)}.Length() + float64(manoeuvre*plane.SpeedOf(then))
	if plane.VelocityOf(now).Minus(plane.VelocityOf(then)).Length() > sigmas*changeMps {
		return false
	}
	run := plane.VelocityOf(then).Plus(plane.VelocityOf(now)).Times(gapS / 2)
	missM := plane.PositionOf(then).To(plane.PositionOf(now)).Minus(run).Length()
	return missM <= sigmas*plane.Vector{East: plane.SigmaM(then) + min(plane.SigmaM(now), widestM), North: changeMps * gapS / 2}.Length()
}
