package stitch

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/state"
)

// A broadcast can leap so far that one fusion sees only a silence, and another a newcomer. But a site's home has all its
// reports. It keeps one past for each MMSI of the site, and marks the fix at which that leaps. A fusion that was not given
// the fix before takes the home's word.

// farLeaps returns the home's last word on each fix up to the moment, in order of time.
func farLeaps(now *state.Moment) (marks []state.Departure) {
	for _, d := range now.Departures {
		if d.Mark != nil && d.TimeMs <= now.TimeMs {
			marks = append(marks, d)
		}
	}
	byFix := func(a, b state.Departure) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Mark.MMSI, b.Mark.MMSI))
	}
	slices.SortFunc(marks, func(a, b state.Departure) int { return cmp.Or(byFix(a, b), cmp.Compare(b.Mark.AsOf, a.Mark.AsOf)) })
	marks = slices.CompactFunc(marks, func(a, b state.Departure) bool { return byFix(a, b) == 0 })
	return slices.DeleteFunc(marks, func(d state.Departure) bool { return d.Mark.Leap == nil })
}

// FollowFarLeaps gives the local tracks the leaps that began beyond the fusion's reach. It returns a list of doubts, with the ends of such leaps.
func FollowFarLeaps(l local.Sites, list []state.Distrust, g *state.Glance, now *state.Moment) []state.Distrust {
	marks := farLeaps(now)
	if len(marks) == 0 {
		return list
	}
	list, numbers, ends := slices.Clone(list), now.Numbers(), map[uint32]int{}
	for k := range list {
		if list[k].LeftMs != 0 {
			ends[list[k].MMSI] = k
		}
	}
	for _, d := range marks {
		far := d.Mark.Leap
		end := state.Distrust{MMSI: d.Mark.MMSI, HeardMs: d.TimeMs, LeapM: far.Ends, Cleared: true, LeftMs: d.TimeMs}
		if k, listed := ends[end.MMSI]; end.HasLeapt() && listed { // or ships that are heard by turns would fill the list
			list[k] = end
		} else if end.HasLeapt() {
			ends[end.MMSI], list = len(list), append(list, end)
		}
		number, known := numbers[d.Site]
		key, arrives := far.To.Key, !now.Reaches(far.From.State()) && now.Reaches(far.To.State())
		isNamesake := far.From.Key != far.To.Key && end.HasLeapt()
		if isNamesake && !arrives { // the other label was taken to have leapt
			key = far.From.Key
		}
		if !known || !arrives && !isNamesake {
			continue
		}
		if k, found := l[number].Find(key); found {
			l[number].Tracks[k].Stir()
			g.Glimpses[number][k].Stirs = true
			takeFarLeap(&l[number].Tracks[k], far, d.Mark.MMSI)
		}
	}
	return list
}

// takeFarLeap may be called again in each step while the leap's second is open.
func takeFarLeap(t *local.Track, far *state.FarLeap, mmsi uint32) {
	switch {
	case t.Report.MMSI != mmsi || t.TimeMs < far.To.TimeMs || t.Leap.AfterMs >= far.To.TimeMs:
	case far.Ends != [2]float32{}:
		if state.IsAbout(t.Leap.WayM, far.Ends) {
			t.Leap.WayM = [2]float32{}
		}
	case t.Leap.AfterMs != far.To.LeaptMs:
		t.Leap = far.To.Leap()
	}
}
