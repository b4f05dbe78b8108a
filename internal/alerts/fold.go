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

// covers reports whether a later alert tells nothing new: the first was still open, as grave, and of the same caller, words and place.
func (c copies) covers(a *api.Alert) bool {
	first := &c[0]
	switch {
	case first.Caller.Kind != a.Caller.Kind, first.Caller.Text != a.Caller.Text && a.Caller.Kind != api.BeaconCall:
		return false
	case a.Rank < first.Rank, first.EndedMs != 0 && first.EndedMs <= a.RaisedMs:
		return false
	case len(first.Tracks) > 0 && len(a.Tracks) > 0 && enteredApart(first.Tracks[0], a.Tracks[0]):
		return false
	case a.Caller.MMSI != 0 && (first.Located.No || a.Located.No):
		return true
	}
	reachM := float64(oneCallerM)
	if a.Caller.MMSI == 0 {
		reachM = oneNamelessCallerM
	}
	return min(point{first.Lat, first.Lon}.distanceM(point{a.Lat, a.Lon}), latestPlace(first).distanceM(latestPlace(a))) <= reachM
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
		if cmp.Or(cmp.Compare(cmp.Or(other.EndedMs, Now), cmp.Or(best.EndedMs, Now)), len(other.AtLatest().Tracks)-len(best.AtLatest().Tracks)) > 0 {
			best = other
			one.EndedMs, one.Latest = other.EndedMs, new(other.AtLatest())
		}
	}
	return one
}
