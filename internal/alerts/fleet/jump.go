package fleet

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/lookup"
)

// jump is a broadcast's coming from somewhere that its vessel could not have reached.
type jump struct {
	TimeMs int64
	Masts  int // that sighted the vessel before
	// From is where it was last measured before, at FromMs.
	From   *api.State
	FromMs int64
}

// IsUnexplained is false if the broadcast is sighted about as well as it was: then it was the track that had strayed.
func (j jump) IsUnexplained(masts int, timeMs int64) bool {
	return j.TimeMs != 0 && timeMs-j.TimeMs < jumpedMs && 2*masts <= j.Masts
}

// isUndone reports whether a broadcast is soon back on the course that it jumped from, as after a damaged message or a late copy.
func (j jump) isUndone(t *api.Track, timeMs int64) bool {
	const soonMs = 90_000
	return timeMs-j.TimeMs <= soonMs && j.FromMs != 0 && j.From != nil && !(&Vessel{Fix: *j.From, SeenMs: j.FromMs}).isFarFrom(t, timeMs)
}

// owner is a vessel that had an MMSI a moment ago.
type owner struct {
	mmsi        uint32
	broadcastMs int64
	vessel      *Vessel
}

// A broadcast that has jumped is suspect for this long.
const jumpedMs = 600_000

// IsStray reports whether a vessel rests on one message, or on late copies of one. On a real feed about one message in a thousand has
// wrong bits in its position, and each makes a track that its receiver reckons on for minutes.
func (v *Vessel) IsStray() bool {
	const copiesMs = 5000
	return v.SeenMs-v.FirstSeenMs < copiesMs
}

// ShareAWake reports whether one state is where the other was, up to some minutes before. A network delivers some messages that
// late, and they carry only the second of their time. With no radar to say otherwise, the two are then one honest vessel.
func ShareAWake(a, b *api.State) bool {
	const latestS, slackM, bend = 300, 100, 0.3
	way, velocity := plane.PositionOf(a).To(plane.PositionOf(b)), plane.VelocityOf(a).Plus(plane.VelocityOf(b)).Times(0.5)
	seconds := max(-latestS, min(latestS, way.Dot(velocity)/max(velocity.Dot(velocity), 1e-6)))
	return way.Minus(velocity.Times(seconds)).Length() <= slackM+float64(bend*way.Length())
}

func appendOwner(owners []owner, v *Vessel, timeMs int64) []owner {
	if v.IsNamed() && !v.IsStray() && timeMs-v.BroadcastMs <= FreshMs {
		return append(owners, owner{v.MMSI, v.BroadcastMs, v})
	}
	return owners
}

// indexOwners returns what gives the vessel that last broadcast an MMSI, or nil.
func (f *Fleet) indexOwners(lost []*Lost) func(mmsi uint32) *Vessel {
	for _, l := range slices.Backward(lost) {
		if f.TimeMs-l.LostMs > FreshMs {
			break
		}
		f.owners = appendOwner(f.owners, &l.Vessel, f.TimeMs)
	}
	owners, places := f.owners, lookup.New[uint32](len(f.owners))
	for k, o := range owners {
		if rival, taken := places.Get(o.mmsi); !taken || o.broadcastMs > owners[rival].broadcastMs {
			places.Put(o.mmsi, k)
		}
	}
	return func(mmsi uint32) *Vessel {
		if k, found := places.Get(mmsi); found {
			return owners[k].vessel
		}
		return nil
	}
}

// markJump holds a broadcast against the vessel that had its MMSI a moment ago, which may be nil.
func (f *Fleet) markJump(v *Vessel, t *api.Track, owner *Vessel) {
	if !plane.Broadcasts(t) {
		return
	}
	if owner != nil { // what a transponder has said goes with its MMSI, whichever track has that now
		v.WasUnderCommand, v.WasAfloat = v.WasUnderCommand || owner.WasUnderCommand, v.WasAfloat || owner.WasAfloat
	}
	switch {
	case owner == nil:
		if v.Jump.TimeMs == 0 && hasLeaptFromAfar(t) {
			v.Jump = jump{TimeMs: f.TimeMs}
		}
	case owner.ID != t.ID && v.MMSI == t.MMSI && f.Renamed[owner.ID] != t.ID: // it was judged when it came
	case owner.Jump.isUndone(t, f.TimeMs):
		v.Jump = jump{}
	case owner.isFarFrom(t, f.TimeMs) && (owner.Masts > 0 || !ShareAWake(&owner.Fix, &t.State)):
		v.Jump, v.FirstSeenMs = jump{f.TimeMs, max(owner.Masts, owner.Jump.Masts), new(owner.Fix), owner.SeenMs}, seenMsOf(t)
	case v.Jump.TimeMs == 0 && owner.Jump.TimeMs != 0:
		v.Jump = owner.Jump
	}
}

// hasLeaptFromAfar reports whether a broadcast that has only just been heard comes with a leap, as from another sector's
// waters. Its ellipse then reaches back there.
func hasLeaptFromAfar(t *api.Track) bool {
	const farM = 1000
	return t.Flags&api.Disputed != 0 && plane.SigmaM(&t.State) > farM
}

// isFarFrom allows for a vessel that turned about just after its last broadcast.
func (v *Vessel) isFarFrom(t *api.Track, timeMs int64) bool {
	const slackM, turnMs = 200, 20_000
	turnedM := float64(plane.SpeedOf(&v.Fix) * plane.SecondsOf(turnMs+timeMs-v.SeenMs))
	beforeM, nowM := plane.SigmaM(&v.Fix), plane.SigmaM(&t.State)
	if t.Flags&api.Disputed != 0 { // its ellipse reaches back to where it leapt from, and would excuse any leap
		nowM = min(nowM, beforeM)
	}
	return v.Expected(timeMs).DistanceM(plane.PositionOf(&t.State)) > slackM+turnedM+float64(3*(beforeM+nowM))
}
