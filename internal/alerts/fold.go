package alerts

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
}

// copies are the alerts of one call, in the order in which they were raised.
type copies []api.Alert

// Folded returns a list in which each call has one alert. It sorts the given one.
func Folded(all []api.Alert) []api.Alert {
	var f Fold
	slices.SortStableFunc(all, func(a, b api.Alert) int {
		return cmp.Or(cmp.Compare(a.RaisedMs, b.RaisedMs), cmp.Compare(a.Rank, b.Rank), len(b.Tracks)-len(a.Tracks), cmp.Compare(a.ID, b.ID))
	})
	all = slices.DeleteFunc(all, func(a api.Alert) bool { return a.Caller != nil && len(*f.add(a)) > 1 })
	for i := range all {
		if all[i].Caller != nil {
			all[i] = f.byID[all[i].ID].asOne()
		}
	}
	return all
}

// Change takes an alert that has just been raised or has ended. It returns its call's alert, if that has too.
func (f *Fold) Change(a api.Alert) (_ api.Alert, changed bool) {
	if a.Caller == nil {
		return a, true
	}
	c := f.byID[a.ID]
	if a.EndedMs == 0 || c == nil {
		return a, len(*f.add(a)) == 1
	}
	if i := slices.IndexFunc(*c, func(open api.Alert) bool { return open.ID == a.ID && open.EndedMs == 0 }); i >= 0 {
		(*c)[i] = a
	}
	one := c.asOne()
	return one, one.EndedMs != 0
}

func (f *Fold) add(a api.Alert) *copies {
	if f.byID == nil {
		f.byCaller, f.byID = map[uint32][]*copies{}, map[string]*copies{}
	}
	known := newest(f.byCaller[a.Caller.MMSI])
	c := new(copies)
	if i := slices.IndexFunc(known, func(c *copies) bool { return c.covers(&a) }); i >= 0 {
		c = known[i]
	} else {
		f.byCaller[a.Caller.MMSI] = append(known, c)
	}
	*c, f.byID[a.ID] = append(*c, a), c
	return c
}

// covers reports whether a later alert tells nothing new. Either the very same messages raised it, or else the first
// was still open, as grave, and of the same caller, words and place.
func (c copies) covers(a *api.Alert) bool {
	first := &c[0]
	sameCalls := func(same func(x, y api.HeardCall) bool) bool {
		return isOfMessage(first) && isOfMessage(a) && len(first.Calls) == len(a.Calls) && !slices.ContainsFunc(a.Calls, func(x api.HeardCall) bool {
			return !slices.ContainsFunc(first.Calls, func(y api.HeardCall) bool { return same(x, y) })
		})
	}
	sameCause := first.Caller.Kind == a.Caller.Kind && slices.Equal(wordsOf(first), wordsOf(a))
	switch {
	case a.Rank < first.Rank:
		return false
	case sameCalls(func(x, y api.HeardCall) bool { return x == y }):
		return true
	case first.EndedMs != 0 && first.EndedMs <= a.RaisedMs:
		return false
	case !sameCause && !sameCalls(func(x, y api.HeardCall) bool { return x.Kind == y.Kind && x.Text == y.Text }):
		return false
	}
	return !slices.ContainsFunc(c, func(earlier api.Alert) bool { return !liesWith(&earlier, a) })
}

// isOfMessage reports whether one of a scan's calls raised an alert, and not a status.
func isOfMessage(a *api.Alert) bool {
	return slices.ContainsFunc(a.Calls, func(c api.HeardCall) bool { return c.Kind == a.Caller.Kind })
}

// wordsOf returns what people have said in an alert's calls, in order.
func wordsOf(a *api.Alert) (words []string) {
	for _, c := range append(slices.Clip(a.Calls), api.HeardCall{Kind: a.Caller.Kind, Text: a.Caller.Text}) {
		if isWorded(c.Kind) {
			words = append(words, c.Kind+" "+c.Text)
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// liesWith reports whether a later alert gives no other position than an earlier one.
func liesWith(earlier, a *api.Alert) bool {
	const togetherMs = 60_000
	reachM := float64(oneCallerM)
	switch {
	case a.Caller.MMSI == 0:
		reachM = oneNamelessCallerM
	case !a.AtLatest().Located:
		return true
	case !earlier.AtLatest().Located:
		return len(a.AtLatest().Tracks) > 0 || a.RaisedMs == earlier.RaisedMs
	case len(wordsOf(a)) > 0:
		reachM = roughM
	}
	raisedAlike := a.RaisedMs-earlier.RaisedMs <= togetherMs && point{earlier.Lat, earlier.Lon}.distanceM(point{a.Lat, a.Lon}) <= reachM
	return raisedAlike || latestPlace(earlier).distanceM(latestPlace(a)) <= reachM
}

func latestPlace(a *api.Alert) point {
	l := a.AtLatest()
	return point{l.Lat, l.Lon}
}

// asOne is open while any is. It is the first, or the one that was acknowledged: an operator knows the call by that id.
func (c copies) asOne() api.Alert {
	best := &c[max(0, slices.IndexFunc(c, func(a api.Alert) bool { return a.Acknowledged != nil && a.Acknowledged.Via == "" }))]
	one := *best
	for i := range c {
		other := &c[i]
		if other.ID != one.ID {
			one.Folded = append(slices.Clip(one.Folded), other.ID)
		}
		if one.Acknowledged = cmp.Or(one.Acknowledged, other.Acknowledged); len(one.Tracks) == 0 {
			one.Tracks = other.Tracks
		}
		if compareKnowledge(other, best) > 0 {
			best = other
			one.Latest = new(other.AtLatest())
		}
		if cmp.Or(other.EndedMs, Now) > cmp.Or(one.EndedMs, Now) {
			one.EndedMs = other.EndedMs
		}
	}
	return one
}

// compareKnowledge is positive if the first of two copies knows better where its caller is. Two that ended together both saw it to the last.
func compareKnowledge(a, b *api.Alert) int {
	const togetherMs = 5000
	if laterMs := cmp.Or(a.EndedMs, Now) - cmp.Or(b.EndedMs, Now); max(laterMs, -laterMs) > togetherMs {
		return cmp.Compare(laterMs, 0)
	}
	fixMs := func(s api.Situation) (ms int64) {
		for _, call := range s.Calls {
			if call.Lat.Given {
				ms = max(ms, call.HeardMs)
			}
		}
		if !s.Located {
			return -1
		}
		return ms
	}
	x, y := a.AtLatest(), b.AtLatest()
	return cmp.Or(len(x.Tracks)-len(y.Tracks), cmp.Compare(fixMs(x), fixMs(y)))
}
