package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/identity"
)

// The tracker says what has become of ids. The watch enters that in its register, and moves what it remembers of each vessel to match.

const (
	// A track has no past of its own until it is older than this.
	oldestMs = 15_000
	// An id that comes out of another track, and lasts no longer than this, has not left it.
	flickerMs = 5000
	// LongestShadowMs is how long a dark vessel may be out of sight, and still be known by its motion.
	LongestShadowMs = 300_000
)

func (f *fleet) enter(kind identity.Kind, id, other string) {
	f.register.Apply(identity.Event{Kind: kind, TimeMs: f.timeMs, ID: id, Other: other})
}

// welcome enters the ids that have come into the picture. One that had ended in a neighbour's track takes its past back.
func (f *fleet) welcome(born []int) {
	for _, i := range born {
		id := f.vessels[i].ID
		if host, shown := f.place(f.register.Present(id)); shown && f.vessels[host].Swallowed != nil && f.vessels[host].Swallowed.ID == id {
			f.vessels[i].absorb(f.edit(host).giveBack(), f.timeMs)
		}
		if host := f.register.Present(id); host != id {
			f.vessels[i].Host, f.vessels[i].OutMs = host, f.timeMs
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
func (f *fleet) heirsOf(events []identity.Event, born []int) map[string]heir {
	heirs := map[string]heir{}
	for _, e := range slices.Backward(events) {
		_, shown := f.place(e.ID)
		if _, settled := heirs[e.ID]; e.Kind != identity.Joined || shown || settled {
			continue
		}
		if next, passed := heirs[e.Other]; passed {
			heirs[e.ID] = heir{next.place, e.Ruled}
		} else if place, shown := f.place(f.register.Present(e.Other)); shown {
			heirs[e.ID] = heir{place, e.Ruled}
		}
	}
	for _, i := range born {
		heirs[f.vessels[i].ID] = heir{place: i, sure: true}
	}
	return heirs
}

// joinMissing joins each missing vessel to its heir, or to the track that has its MMSI, and returns the rest.
func (f *fleet) joinMissing(missing []*lost, born []int, second Second) []*lost {
	heirs := f.heirsOf(second.Events, born)
	missing = slices.DeleteFunc(missing, func(l *lost) bool {
		h, found := heirs[l.Vessel.ID]
		if found = found && (h.sure || !f.ranTogetherUnseen(h.place, l) && !f.driftedInto(h.place, l)); found {
			f.join(h.place, l)
		}
		return found
	})
	missing = slices.DeleteFunc(f.joinByMMSI(missing), func(l *lost) bool {
		if l.LostMs != f.timeMs || f.timeMs-l.Vessel.OutMs > flickerMs {
			return false
		}
		host, found := f.place(f.register.Present(l.Vessel.Host))
		if found {
			f.join(host, l)
		}
		return found
	})
	for _, e := range second.Events {
		h, found := heirs[e.ID]
		present := f.register.Present(e.ID)
		switch host, shown := f.place(present); {
		case !found || shown && host == h.place:
		case shown && f.timeMs-f.vessels[h.place].BornMs <= oldestMs:
			f.part(e.ID, host, h.place)
		case present == e.ID && second.Inherited != nil && second.Inherited(e.ID): // a handover has no record of most vessels
			f.rename(identity.Renamed, e.ID, h.place)
		}
	}
	return missing
}

// joinByMMSI comes after ids have given tracks their pasts, and takes the nearest first. Only its past shows a track to be a namesake.
func (f *fleet) joinByMMSI(missing []*lost) []*lost {
	var claimants []*lost
	offM, joined := map[*lost]float64{}, map[*lost]bool{}
	for _, l := range missing {
		if heir, found := f.heirByMMSI(l); found {
			claimants, offM[l] = append(claimants, l), l.Vessel.expected(f.timeMs).distanceM(positionOf(&f.tracks[heir].State))
		}
	}
	slices.SortStableFunc(claimants, func(a, b *lost) int { return cmp.Compare(offM[a], offM[b]) })
	for _, l := range claimants {
		if heir, found := f.heirByMMSI(l); found {
			f.join(heir, l)
			joined[l] = true
		}
	}
	return slices.DeleteFunc(missing, func(l *lost) bool { return joined[l] })
}

// ranTogetherUnseen reports whether a vessel ended in an established neighbour's track while nothing measured either, or as
// they came out of a gap, or faded into a ship of another name. That does not show that they are one, so it counts as lost.
func (f *fleet) ranTogetherUnseen(heir int, l *lost) bool {
	const unseenMs = 5000
	v, t := f.vessels[heir], &f.tracks[heir]
	wasTakenForIt := func(own *lost) bool { return own.Vessel.ID == v.ID && own.ReturnedAs == l.Vessel.ID } // and so has the same past
	wereTwo := min(v.SeenMs, l.Vessel.SeenMs)-max(v.BornMs, l.Vessel.BornMs) >= establishedMs && !slices.ContainsFunc(f.ended, wasTakenForIt)
	if wereTwo && l.Vessel.Faded != nil && l.Vessel.isNamed() && broadcasts(t) && t.MMSI != l.Vessel.MMSI {
		return true
	}
	return wereTwo && f.timeMs-l.Vessel.SeenMs >= unseenMs && (f.timeMs-seenMsOf(t) >= unseenMs || t.Flags&api.Reacquired != 0)
}

// driftedInto reports whether a vessel that was long followed has ended in an older track only after its measurements had lapsed,
// and could not have sailed there. Its sites' dying tracks then took that neighbour's echoes, so it counts as lost.
func (f *fleet) driftedInto(heir int, l *lost) bool {
	v := l.Vessel.asLastSure()
	lapsed := v.SeenMs-v.BornMs >= followedMs && f.timeMs-v.SeenMs >= lapseMs
	return lapsed && f.timeMs-f.vessels[heir].BornMs > oldestMs && !v.fits(&f.tracks[heir].State, f.timeMs)
}

// heirByMMSI finds a track with a missing vessel's MMSI, within its reach. One that was shown beside it must have been so from the
// moment of the loss, or else in time a vessel would reach any namesake.
func (f *fleet) heirByMMSI(l *lost) (heir int, found bool) {
	mmsi := l.Vessel.MMSI
	fits := func(i int) bool {
		return (l.LostMs == f.timeMs || !f.vessels[i].wasThereAt(mmsi, l.Vessel.SeenMs)) && l.couldHaveReached(&f.tracks[i], f.timeMs)
	}
	if heir, found = f.byMMSI.Get(mmsi); !found || fits(heir) {
		return heir, found
	}
	if k := slices.IndexFunc(f.namesakes[mmsi], fits); k >= 0 {
		return f.namesakes[mmsi][k], true
	}
	return 0, false
}

// joinReturned joins each dark vessel that has plainly come out of a shadow to the one that went in. That stays among the lost,
// since only its motion says so.
func (f *fleet) joinReturned(events []identity.Event) {
	heirs := f.heirsOf(f.returns(events), nil)
	for k := len(f.lost) - 1; k >= 0 && len(heirs) > 0 && f.timeMs-f.lost[k].LostMs <= LongestShadowMs; k-- {
		l := f.lost[k]
		h, found := heirs[l.Vessel.ID]
		if !found || l.ReturnedAs != "" || l.Vessel.wasSeenAbroad() || l.LostMs-l.Vessel.BornMs < establishedMs {
			continue
		}
		if v := f.vessels[h.place]; f.timeMs-v.BornMs <= oldestMs && !f.hasStandIn(&l.Vessel, v.ID) {
			f.returnAs(k, h.place)
		}
	}
}

// returnAs takes a track for one of the lost vessels, unless an operator has said that they are two.
func (f *fleet) returnAs(k, place int) {
	l, v := f.lost[k], f.edit(place)
	if f.wouldRejoin(l.Vessel.ID, v.ID) {
		return
	}
	f.lost[k] = &lost{l.Vessel, l.LostMs, v.ID}
	f.ended = append(f.ended, f.lost[k])
	v.absorb(&l.Vessel, f.timeMs)
	v.Wake, v.WakeMs = l.Vessel.Wake, l.Vessel.WakeMs // no zone has yet been held against its way across the gap
	v.reacquire(f.timeMs)
	f.rename(identity.Joined, l.Vessel.ID, place)
}

// returns settles which vessels have returned. An id that has passed into another candidate is no rival to that.
func (f *fleet) returns(events []identity.Event) []identity.Event {
	var settled []identity.Event
	for _, e := range events {
		all := e.Candidates
		e.Candidates = slices.DeleteFunc(slices.Clone(all), func(c identity.Candidate) bool {
			present := f.register.Present(c.ID)
			return present != c.ID && slices.ContainsFunc(all, func(other identity.Candidate) bool { return other.ID == present })
		})
		settled = append(settled, e)
	}
	return identity.Returns(settled)
}

func (f *fleet) join(place int, l *lost) {
	v, former, kind := f.edit(place), &l.Vessel, identity.Renamed
	f.ended = append(f.ended, l)
	if f.timeMs-v.BornMs > oldestMs {
		f.swallowed[former.ID], kind = true, identity.Joined
		v.Swallowed = new(*former)
		v.Swallowed.Swallowed, v.Swallowed.Missed = nil, nil
	}
	v.absorb(former, f.timeMs)
	f.rename(kind, former.ID, place)
}

// part takes an id and its past from the track that it had ended in, for one that has come out of that.
func (f *fleet) part(id string, host, place int) {
	if v := f.vessels[host]; v.Swallowed != nil && f.register.Leads(id, v.Swallowed.ID) {
		id = v.Swallowed.ID
		f.edit(place).absorb(f.edit(host).giveBack(), f.timeMs)
	}
	f.rename(identity.Parted, id, place)
}

// rename lets an id lead to a track.
func (f *fleet) rename(kind identity.Kind, id string, place int) {
	f.renamed[id] = f.tracks[place].ID
	f.enter(kind, id, f.tracks[place].ID)
}
