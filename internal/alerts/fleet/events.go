package fleet

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
	"coastpic/internal/marks"
)

// The tracker says what has become of ids. The watch enters that in its register, and moves what it remembers of each vessel to match.

// A track has no past of its own until it is older than this.
const oldestMs = 15_000

// An id that comes out of another track, and lasts no longer than this, has not left it.
const flickerMs = 5000

// LongestShadowMs is how long a dark vessel may be out of sight, and still be known by its motion.
const LongestShadowMs = 300_000

func (f *Fleet) enter(kind identity.Kind, id, other string) {
	f.Register.Apply(identity.Event{Kind: kind, TimeMs: f.TimeMs, ID: id, Other: other})
}

// welcome enters the ids that have come into the picture. One that had ended in a neighbour's track takes its past back.
func (f *Fleet) welcome(born []int) {
	for _, i := range born {
		id := f.Vessels[i].ID
		if host, shown := f.Place(f.Register.Present(id)); shown && f.Vessels[host].Swallowed != nil && f.Vessels[host].Swallowed.ID == id {
			f.Vessels[i].absorb(f.Edit(host).giveBack(), f.TimeMs)
		}
		if host := f.Register.Present(id); host != id {
			f.Vessels[i].Host, f.Vessels[i].OutMs = host, f.TimeMs
		}
		f.enter(identity.Born, id, "")
	}
}

// heir is the track that goes on for an id.
type heir struct {
	place int
	sure  bool // an operator says so, or it has the id itself
}

// heirsOf returns the heirs of the ids that have joined a track, and of those that are back themselves.
func (f *Fleet) heirsOf(events []identity.Event, born []int) map[string]heir {
	heirs := map[string]heir{}
	for _, e := range slices.Backward(events) {
		_, shown := f.Place(e.ID)
		if _, settled := heirs[e.ID]; e.Kind != identity.Joined || shown || settled {
			continue
		}
		if next, passed := heirs[e.Other]; passed {
			heirs[e.ID] = heir{next.place, e.Ruled}
		} else if place, shown := f.Place(f.Register.Present(e.Other)); shown {
			heirs[e.ID] = heir{place, e.Ruled}
		}
	}
	for _, i := range born {
		heirs[f.Vessels[i].ID] = heir{place: i, sure: true}
	}
	return heirs
}

// joinMissing joins each missing vessel to its heir, or to the track that has its MMSI, and returns the rest.
func (f *Fleet) joinMissing(missing []*Lost, born []int, second Second) []*Lost {
	heirs := f.heirsOf(second.Events, born)
	missing = slices.DeleteFunc(missing, func(l *Lost) bool {
		h, found := heirs[l.Vessel.ID]
		if found = found && (h.sure || !f.ranTogetherUnseen(h.place, l) && !f.driftedInto(h.place, l)); found {
			f.join(h.place, l)
		}
		return found
	})
	missing = slices.DeleteFunc(f.joinByMMSI(missing), func(l *Lost) bool {
		if l.LostMs != f.TimeMs || f.TimeMs-l.Vessel.OutMs > flickerMs {
			return false
		}
		host, found := f.Place(f.Register.Present(l.Vessel.Host))
		if found {
			f.join(host, l)
		}
		return found
	})
	for _, e := range second.Events {
		h, found := heirs[e.ID]
		present := f.Register.Present(e.ID)
		switch host, shown := f.Place(present); {
		case !found || shown && host == h.place:
		case shown && f.TimeMs-f.Vessels[h.place].BornMs <= oldestMs:
			f.part(e.ID, host, h.place)
		case present == e.ID && marks.IsManual(e.ID): // it lay in another sector, and its note must find its host
			f.rename(identity.Joined, e.ID, h.place)
		case present == e.ID && second.Inherited != nil && second.Inherited(e.ID): // a handover has no record of most vessels
			f.rename(identity.Renamed, e.ID, h.place)
		}
	}
	return missing
}

// joinByMMSI comes after ids have given tracks their pasts, and takes the nearest first. Only its past shows a track to be a namesake.
func (f *Fleet) joinByMMSI(missing []*Lost) []*Lost {
	var claimants []*Lost
	offM, joined := map[*Lost]float64{}, map[*Lost]bool{}
	for _, l := range missing {
		if heir, found := f.heirByMMSI(l); found {
			claimants, offM[l] = append(claimants, l), l.Vessel.Expected(f.TimeMs).DistanceM(plane.PositionOf(&f.Tracks[heir].State))
		}
	}
	slices.SortStableFunc(claimants, func(a, b *Lost) int { return cmp.Compare(offM[a], offM[b]) })
	for _, l := range claimants {
		if heir, found := f.heirByMMSI(l); found {
			f.join(heir, l)
			joined[l] = true
		}
	}
	return slices.DeleteFunc(missing, func(l *Lost) bool { return joined[l] })
}

// ranTogetherUnseen reports whether a vessel ended in an established neighbour's track while nothing measured either, or as
// they came out of a gap, or faded into a ship of another name. That does not show that they are one, so it counts as lost.
func (f *Fleet) ranTogetherUnseen(heir int, l *Lost) bool {
	const unseenMs = 5000
	v, t := f.Vessels[heir], &f.Tracks[heir]
	wasTakenForIt := func(own *Lost) bool { return own.Vessel.ID == v.ID && own.ReturnedAs == l.Vessel.ID } // and so has the same past
	wereTwo := min(v.SeenMs, l.Vessel.SeenMs)-max(v.BornMs, l.Vessel.BornMs) >= EstablishedMs && !slices.ContainsFunc(f.ended, wasTakenForIt)
	if wereTwo && l.Vessel.Faded != nil && l.Vessel.IsNamed() && plane.Broadcasts(t) && t.MMSI != l.Vessel.MMSI {
		return true
	}
	return wereTwo && f.TimeMs-l.Vessel.SeenMs >= unseenMs && (f.TimeMs-seenMsOf(t) >= unseenMs || t.Flags&api.Reacquired != 0)
}

// driftedInto reports whether a vessel that was long followed has ended in an older track only after its measurements had lapsed,
// and could not have sailed there. Its sites' dying tracks then took that neighbour's echoes, so it counts as lost.
func (f *Fleet) driftedInto(heir int, l *Lost) bool {
	v := l.Vessel.AsLastSure()
	lapsed := v.SeenMs-v.BornMs >= FollowedMs && f.TimeMs-v.SeenMs >= lapseMs
	return lapsed && f.TimeMs-f.Vessels[heir].BornMs > oldestMs && !v.fits(&f.Tracks[heir].State, f.TimeMs)
}

// heirByMMSI finds a track with a missing vessel's MMSI, within its reach. One that was shown beside it must have been so from the
// moment of the loss, or else in time a vessel would reach any namesake.
func (f *Fleet) heirByMMSI(l *Lost) (heir int, found bool) {
	mmsi := l.Vessel.MMSI
	fits := func(i int) bool {
		return (l.LostMs == f.TimeMs || !f.Vessels[i].WasThereAt(mmsi, l.Vessel.SeenMs)) && l.couldHaveReached(&f.Tracks[i], f.TimeMs)
	}
	if heir, found = f.ByMMSI.Get(mmsi); !found || fits(heir) {
		return heir, found
	}
	if k := slices.IndexFunc(f.Namesakes[mmsi], fits); k >= 0 {
		return f.Namesakes[mmsi][k], true
	}
	return 0, false
}

// joinReturned joins each dark vessel that has plainly come out of a shadow to the one that went in. That stays among the lost,
// since only its motion says so.
func (f *Fleet) joinReturned(events []identity.Event) {
	heirs := f.heirsOf(f.returns(events), nil)
	for k := len(f.Lost) - 1; k >= 0 && len(heirs) > 0 && f.TimeMs-f.Lost[k].LostMs <= LongestShadowMs; k-- {
		l := f.Lost[k]
		h, found := heirs[l.Vessel.ID]
		if !found || l.ReturnedAs != "" || l.Vessel.wasSeenAbroad() || l.LostMs-l.Vessel.BornMs < EstablishedMs {
			continue
		}
		if v := f.Vessels[h.place]; f.TimeMs-v.BornMs <= oldestMs && !f.HasStandIn(&l.Vessel, v.ID) {
			f.returnAs(k, h.place)
		}
	}
}

// returnAs takes a track for one of the lost vessels, unless an operator has said that they are two.
func (f *Fleet) returnAs(k, place int) {
	l, v := f.Lost[k], f.Edit(place)
	if f.wouldRejoin(l.Vessel.ID, v.ID) {
		return
	}
	f.Lost[k] = &Lost{l.Vessel, l.LostMs, v.ID}
	f.ended = append(f.ended, f.Lost[k])
	v.absorb(&l.Vessel, f.TimeMs)
	v.Wake, v.WakeMs, v.Plot = l.Vessel.Wake, l.Vessel.WakeMs, l.Vessel.Plot // no zone has yet been held against its way across the gap
	v.reacquire(f.TimeMs)
	f.rename(identity.Joined, l.Vessel.ID, place)
}

// returns settles which vessels have returned. An id that has passed into another candidate is no rival to that.
func (f *Fleet) returns(events []identity.Event) []identity.Event {
	var settled []identity.Event
	for _, e := range events {
		all := e.Candidates
		e.Candidates = slices.DeleteFunc(slices.Clone(all), func(c identity.Candidate) bool {
			present := f.Register.Present(c.ID)
			return present != c.ID && slices.ContainsFunc(all, func(other identity.Candidate) bool { return other.ID == present })
		})
		settled = append(settled, e)
	}
	return identity.Returns(settled)
}

func (f *Fleet) join(place int, l *Lost) {
	v, former, kind := f.Edit(place), &l.Vessel, identity.Renamed
	f.ended = append(f.ended, l)
	if f.TimeMs-v.BornMs > oldestMs {
		f.Swallowed[former.ID], kind = true, identity.Joined
		v.Swallowed = new(*former)
		v.Swallowed.Swallowed, v.Swallowed.Missed = nil, nil
	}
	v.absorb(former, f.TimeMs)
	f.rename(kind, former.ID, place)
}

// part takes an id and its past from the track that it had ended in, for one that has come out of that.
func (f *Fleet) part(id string, host, place int) {
	if v := f.Vessels[host]; v.Swallowed != nil && f.Register.Leads(id, v.Swallowed.ID) {
		id = v.Swallowed.ID
		f.Edit(place).absorb(f.Edit(host).giveBack(), f.TimeMs)
	}
	f.rename(identity.Parted, id, place)
}

// rename lets an id lead to a track.
func (f *Fleet) rename(kind identity.Kind, id string, place int) {
	f.Renamed[id] = f.Tracks[place].ID
	f.enter(kind, id, f.Tracks[place].ID)
}
