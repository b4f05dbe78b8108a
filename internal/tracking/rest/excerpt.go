package rest

import (
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

var (
	excerptTracks  scratch.Space[[]local.Track]
	excerptVessels scratch.Space[[]state.Vessel]
)

// ExcerptOf returns the part of a memory that the rules are to see, given each vessel's role.
func ExcerptOf(whole *state.Memory, sites local.Sites, roles []state.Role, glance *state.Glance, now *state.Moment) *state.Excerpt {
	e := &state.Excerpt{Before: new(*whole), Sites: slices.Clone(sites), Roles: roles, Whole: whole, Glance: glance, Complete: true}
	e.Room = excerptVessels.Borrow()
	within := make([]int32, len(roles)+1) // each vessel's place in the excerpt, after one for none
	within[0] = scene.None
	for g, r := range roles {
		if within[g+1] = scene.None; r == state.Vacant {
			continue
		}
		if r != state.Resting {
			within[g+1], e.Places, e.Turns = int32(len(e.Places)), append(e.Places, int32(g)), append(e.Turns, e.Vessels)
		}
		e.Vessels, e.Complete = e.Vessels+1, e.Complete && (r == state.Awake || glance.Asleep[g])
	}
	e.Before.Vessels, e.StepsS = make([]*state.Vessel, len(e.Places)), make([]uint8, len(e.Places))
	parallel.Each(len(e.Places), 256, func(k int) {
		v, o := whole.Vessels[e.Places[k]], &whole.Outlines[e.Places[k]]
		if e.StepsS[k] = 1; o.Rested {
			e.StepsS[k] = uint8(min((now.TimeMs-o.SteppedMs)/scan.SecondMs, 2*state.RestForS))
		}
		roused := o.Rested && !e.IsPassive(k)
		if roused || !o.IsSettled() && refers(v) {
			v = new(*v)
			renumberVessel(v, within)
		}
		if e.Before.Vessels[k] = v; roused {
			Rouse(v, o, whole.TimeMs, now)
		}
	})
	chooseTracks(e)
	copyTracks(e, sites, within)
	return e
}

func chooseTracks(e *state.Excerpt) {
	e.Glance.Ats = append(e.Glance.Ats, make([][]int32, max(0, len(e.Sites)-len(e.Glance.Ats)))...)
	e.Ats = e.Glance.Ats[:len(e.Sites)]
	parallel.Each(len(e.Sites), 1, func(number int) {
		s, glimpses := &e.Sites[number], e.Glance.Glimpses[number]
		e.Ats[number] = scratch.Emptied(e.Ats[number], len(glimpses))
		for k := range glimpses {
			g := glimpses[k].Vessel
			if g == scene.None || e.Roles[g] != state.Resting {
				e.Ats[number] = append(e.Ats[number], int32(k))
			}
			if glimpses[k].Asleep && e.Roles[g] != state.Awake { // it has nothing to tell the audit
				continue
			}
			if g != scene.None && !s.Glanced && e.Roles[g] != state.Awake {
				s.Glanced = e.Glance.Outlines[g].WellSeen && glimpses[k].Standing != scene.Ended
			}
			if g != scene.None && !s.Partial {
				s.Partial, s.Roused = e.Roles[g] != state.Awake, s.Roused || e.Whole.Outlines[g].Rested
			}
		}
	})
}

// hasAllOf reports whether the excerpt has all of a site's local tracks. The rules then work on those in place.
func hasAllOf(e *state.Excerpt, number int) bool {
	return len(e.Ats[number]) == len(e.Glance.Glimpses[number])
}

func copyTracks(e *state.Excerpt, sites local.Sites, within []int32) {
	const ahead = 4
	count, copied, firsts := 0, 0, make([]int, len(sites))
	for number := range sites {
		e.Sites[number].First, firsts[number], count = int32(count), copied, count+len(e.Ats[number])
		if !hasAllOf(e, number) {
			copied += len(e.Ats[number])
		}
	}
	e.Tracks = excerptTracks.Borrow()
	*e.Tracks = scratch.Emptied(*e.Tracks, copied)[:copied]
	parallel.Each(len(sites), 1, func(number int) {
		all, ats, own := sites[number].Tracks, e.Ats[number], &e.Sites[number]
		inPlace := hasAllOf(e, number)
		if !inPlace {
			own.Tracks = (*e.Tracks)[firsts[number]:][:len(ats)]
		}
		for k, at := range ats {
			prefetch.Value(&all[ats[min(k+2*ahead, len(ats)-1)]])
			prefetch.Value(all[ats[min(k+ahead, len(ats)-1)]].History)
			t := &own.Tracks[k]
			if !inPlace {
				*t = all[at]
			}
			if t.Vessel == scene.None || e.Roles[t.Vessel] == state.Awake {
				t.Own()
			}
			if t.Vessel != scene.None && e.Glance.Rests && e.Glance.Outlines[t.Vessel].IsSettled() {
				e.Glance.Slidings[number].Forget(t.Crowding)
			}
			t.Vessel, t.HeldOn = within[t.Vessel+1], within[t.HeldOn+1]
		}
	})
}

// OwnActive lets the rules change the local tracks of the groups that have stopped being passive.
func OwnActive(s *scene.Scene, sites local.Sites, now *state.Moment) {
	for g := range s.Groups {
		if group := &s.Groups[g]; !group.Passive && (!group.Unjoined || now.Excerpt.IsPassive(g)) {
			for _, i := range group.Members {
				sites.TrackOf(&s.Sources[i]).Own()
			}
		}
	}
}

// renumberVessel changes the places that a vessel refers to. The new ones come after one for none.
func renumberVessel(v *state.Vessel, places []int32) {
	for _, other := range placesOfOthers(v) {
		*other = places[*other+1]
	}
}

// AwakeShare returns the share of all local tracks that an excerpt has.
func AwakeShare(e *state.Excerpt) float64 {
	all := 0
	for _, glimpses := range e.Glance.Glimpses {
		all += len(glimpses)
	}
	return float64(e.Sites.TrackCount()) / float64(max(1, all))
}
