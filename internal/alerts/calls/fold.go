package calls

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// A call is raised by the sector that accepted it, and by the one in whose waters it lies, since neither can wait for the other.
// Whoever lists several sectors' alerts folds those of one call into the first.

// Fold gathers the alerts of each call. Its zero value is empty.
type Fold struct {
	byCaller map[uint32][]*copies // by MMSI
	byID     map[string]*copies
	// bystanders has, for a call, the copies on its caller's distant namesakes. Those are not listed apart.
	bystanders map[*copies][]*copies
	unlisted   map[*copies]bool
}

// copies are the alerts of one call, in the order in which they were raised.
type copies []api.Alert

// Folded returns a list in which each call has one alert. It sorts the given one.
func Folded(all []api.Alert) []api.Alert {
	f := foldOf(all)
	all = slices.DeleteFunc(all, func(a api.Alert) bool {
		return a.Caller != nil && ((*f.byID[a.ID])[0].ID != a.ID || f.unlisted[f.byID[a.ID]])
	})
	for i := range all {
		if all[i].Caller != nil {
			c := f.byID[all[i].ID]
			all[i] = c.asOne()
			for _, bystander := range f.bystanders[c] {
				all[i] = withBystander(all[i], bystander.asOne())
			}
		}
	}
	return all
}

// CopiesOf gives, for each of some alerts among others, the ids of the rest that its acknowledgement covers. It sorts the list.
func CopiesOf(ids []string, all []api.Alert) map[string][]string {
	f, covered := foldOf(all), map[string][]string{}
	for _, id := range ids {
		c := *cmp.Or(f.byID[id], new(copies))
		if covered[id] != nil || !slices.ContainsFunc(c, func(a api.Alert) bool { return a.ID == id && tells(&a, &c[0]) }) {
			continue
		}
		for _, a := range c {
			if a.ID != id {
				covered[id] = append(covered[id], a.ID)
			}
		}
	}
	return covered
}

// turnMs puts a doubted grounding after the alert that its letter raises in the sector with the track, which knows better.
func turnMs(a *api.Alert) int64 {
	const mailMs = 5000
	if a.Caller != nil && a.Caller.Kind == api.AgroundCall && a.Rank == api.Caution && len(a.Tracks) == 0 {
		return a.RaisedMs + mailMs
	}
	return a.RaisedMs
}

func foldOf(all []api.Alert) (f Fold) {
	slices.SortStableFunc(all, func(a, b api.Alert) int {
		return cmp.Or(cmp.Compare(turnMs(&a), turnMs(&b)), cmp.Compare(a.Rank, b.Rank), len(b.Calls)-len(a.Calls), len(b.Tracks)-len(a.Tracks), cmp.Compare(a.ID, b.ID))
	})
	for _, a := range all {
		if a.Caller != nil {
			f.add(a)
		}
	}
	for _, calls := range f.byCaller {
		for i, earlier := range calls {
			f.noteBystander(earlier)
			for _, later := range calls[i+1:] {
				for k := range *earlier {
					later.takeOver(&(*earlier)[k])
				}
			}
		}
	}
	return f
}

// Change takes an alert that has just been raised or has ended. It returns its call's alert, if that has too.
func (f *Fold) Change(a api.Alert) (_ api.Alert, changed bool) {
	if a.Caller == nil {
		return a, true
	}
	c := f.byID[a.ID]
	if a.EndedMs == 0 || c == nil {
		if c = f.add(a); len(*c) > 1 && !f.unlisted[c] {
			return a, false
		}
		f.noteBystander(c)
		return a, !f.unlisted[c]
	}
	if i := slices.IndexFunc(*c, func(open api.Alert) bool { return open.ID == a.ID && open.EndedMs == 0 }); i >= 0 {
		(*c)[i] = a
	}
	one := c.asOne()
	return one, one.EndedMs != 0 && !f.unlisted[c]
}

func (f *Fold) noteBystander(c *copies) {
	caller := f.trueCallerFor(*c)
	if f.unlisted[c] = caller != nil; caller != nil {
		f.bystanders[caller] = append(f.bystanders[caller], c)
	}
}

func (f *Fold) add(a api.Alert) *copies {
	if f.byID == nil {
		f.byCaller, f.byID = map[uint32][]*copies{}, map[string]*copies{}
		f.bystanders, f.unlisted = map[*copies][]*copies{}, map[*copies]bool{}
	}
	known := Newest(f.byCaller[a.Caller.MMSI])
	c := new(copies)
	for _, call := range slices.Backward(known) {
		if call.covers(&a) {
			c = call
			break
		}
	}
	if len(*c) == 0 {
		f.byCaller[a.Caller.MMSI] = append(known, c)
	}
	*c, f.byID[a.ID] = append(*c, a), c
	return c
}

// Newest bounds a search among callers that a flood has made alike. To miss one only raises a second alert.
func Newest[T any](places []T) []T {
	const most = 64
	return places[max(0, len(places)-most):]
}

// covers reports whether a later alert is of the same call: the very same messages raised it, and not on another vessel, or else
// it tells nothing beyond a copy that was still open, of the same place, and the caller had not fallen silent or cancelled in between.
func (c copies) covers(a *api.Alert) bool {
	first := &c[0]
	if areEnteredApart(first, a) {
		return false
	}
	if first.Rank <= a.Rank && isEchoOf(first, a) && !slices.ContainsFunc(c, func(one api.Alert) bool { return areOnNamesakes(&one, a) }) {
		return true
	}
	if first.RaisedMs <= a.AfterMs && first.RaisedMs < a.RaisedMs {
		return false
	}
	return slices.ContainsFunc(c, func(one api.Alert) bool { return EndOf(&one) > a.RaisedMs && tells(&one, a) && !mayConfirm(&one, a) }) &&
		!slices.ContainsFunc(c, func(one api.Alert) bool { return EndOf(&one) > a.RaisedMs && !liesWith(&one, a) }) && !isOverruled(first, a.Calls)
}

// areEnteredApart reports whether one of two alerts is of a call that an operator entered, and they have had no track in common.
// Those are two callers however near, as a boat and its raft are.
func areEnteredApart(a, b *api.Alert) bool {
	manual := a.Caller.Kind == api.ManualCall || b.Caller.Kind == api.ManualCall
	return manual && !slices.ContainsFunc(tracksOf(a), func(id string) bool { return slices.Contains(tracksOf(b), id) })
}

// takeOver ends another call's copy, if these alerts have all that it still showed. Its sector would have, had it heard what raised them.
func (c copies) takeOver(a *api.Alert) {
	first := &c[0]
	if a.Caller.MMSI == 0 || EndOf(a) <= first.RaisedMs || a.Rank < first.Rank {
		return
	}
	if a.EndedMs == 0 && len(a.AtLatest().Tracks) > 0 && !slices.ContainsFunc(c, func(one api.Alert) bool { return HadATrack(&one) }) {
		return // it alone names the vessel
	}
	calledMs, cancelledMs := lastHeard(a.AtLatest().Calls)
	heardMs := max(calledMs, cancelledMs)
	if heardMs == 0 || len(a.AtLatest().Statuses) > 0 {
		heardMs = EndOf(a) - DistressEndsAfterMs
	}
	if slices.ContainsFunc(c, func(one api.Alert) bool {
		return heardMs < EndOf(&one) && liesWith(a, &one) && saidBy(&one).include(standingIn(a)) && !isOverruled(&one, a.AtLatest().Calls)
	}) {
		a.EndedMs, a.Latest = first.RaisedMs, whenTakenOver(*a, first)
	}
}

// whenTakenOver is how an alert stood as another ended it: as it was raised, where that one found the caller. Its own sector
// goes on following the caller, so nothing that it has said since can be listed.
func whenTakenOver(a api.Alert, by *api.Alert) *api.Situation {
	a.Latest = nil
	then := a.AtLatest()
	if !by.Located.No {
		then.Lat, then.Lon, then.Located = by.Lat, by.Lon, true
	}
	if len(by.Tracks) > 0 {
		then.Tracks = by.Tracks
	}
	return &then
}

// asOne is open while any is. It is the first, or the one that was acknowledged: an operator knows the call by that id.
func (c copies) asOne() api.Alert {
	isAcknowledged := func(a api.Alert) bool { return a.Acknowledged != nil && tells(&a, &c[0]) }
	best := &c[max(0, slices.IndexFunc(c, func(a api.Alert) bool { return isAcknowledged(a) && a.Acknowledged.Via == "" }))]
	one := *best
	for i := range c {
		other := &c[i]
		if other.ID != one.ID {
			one.Folded = append(slices.Clip(one.Folded), other.ID)
		}
		if one.Acknowledged == nil && isAcknowledged(*other) {
			one.Acknowledged = other.Acknowledged
		}
		if other.FoldedInto == "" {
			one.FoldedInto = ""
		}
		if len(one.Tracks) == 0 {
			one.Tracks = other.Tracks
		}
		if compareKnowledge(other, best) > 0 {
			best = other
			one.Latest = new(other.AtLatest())
		}
		if EndOf(other) > EndOf(&one) {
			one.EndedMs = other.EndedMs
		}
	}
	return one
}
