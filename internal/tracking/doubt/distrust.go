package doubt

import (
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// The doubts of a broadcast are kept in its local tracks and its vessel, which a silence or new rules take away. A liar would then
// come back with a clean record. So a memory also lists them by MMSI, and gives them to the broadcast when it is heard anew.

// After a shorter silence a broadcast still has its local tracks.
const shortestSilenceMs = 5000

// So many senders of one MMSI are told apart.
const mostSenders = 8

// The end of a leap is kept and told for so long. By then the neighbours have dropped the leap.
const clearedKeptMs = 120_000

func leapOf(d *state.Distrust) local.Leap {
	return local.Leap{WayM: d.LeapM, AfterMs: d.LeaptMs, FromFirst: d.FromFirst}
}

// isWithin reports whether a fix is as near as the sender could have sailed in some time.
func isWithin(d *state.Distrust, spanMs int64, fix *scene.Source, now *state.Moment) bool {
	return state.CanSail(d.WayTo(now.Place(&fix.Point)), spanMs)
}

// clearings are the entries that are Cleared, by MMSI.
type clearings map[uint32][]*state.Distrust

func clearingsIn(lists ...[]state.Distrust) clearings {
	c := clearings{}
	for _, list := range lists {
		for k := range list {
			if d := &list[k]; d.Cleared && len(c[d.MMSI]) < mostSenders {
				c[d.MMSI] = append(c[d.MMSI], d)
			}
		}
	}
	return c
}

// outdate reports whether an entry's sender has since been heard without its leap.
func (c clearings) outdate(d *state.Distrust) bool {
	isLater := func(since *state.Distrust) bool {
		if since.LeftMs != 0 {
			return d.LeaptMs < since.LeftMs && state.IsAbout(d.LeapM, since.LeapM)
		}
		return since.HeardMs > d.HeardMs && state.CanSail(d.WayTo(since.Lat, since.Lon), since.HeardMs-d.HeardMs)
	}
	return d.HasLeapt() && slices.ContainsFunc(c[d.MMSI], isLater)
}

// returnsAs reports whether a fix of its MMSI may be the sender's, heard anew. One that was heard all along is a namesake's.
func returnsAs(d *state.Distrust, fix *scene.Source, sites local.Sites, now *state.Moment) bool {
	return d.IsUnknownTo(sites.TrackOf(fix)) && isWithin(d, now.TimeMs-d.HeardMs, fix, now)
}

// DistrustIn returns the broadcasts that some lessons name, as if they had fallen silent by a time.
func DistrustIn(lessons []state.Lesson, nowMs int64) (list []state.Distrust) {
	for _, l := range lessons {
		if d := l.Broadcast; d.MMSI != 0 {
			d.HeardMs = min(d.HeardMs, nowMs-shortestSilenceMs)
			list = append(list, d)
		}
	}
	return list
}

// recallDistrust gives its doubts back to each broadcast that returns from a silence with no past.
func recallDistrust(list []state.Distrust, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	silent := map[uint32][]*state.Distrust{} // newest first
	cleared := clearingsIn(list, now.Leaps)
	stands := func(d *state.Distrust) bool {
		return !d.Cleared && !cleared.outdate(d) && len(silent[d.MMSI]) < mostSenders
	}
	for k := range slices.Backward(list) {
		if d := &list[k]; now.TimeMs-d.HeardMs >= shortestSilenceMs && stands(d) {
			silent[d.MMSI] = append(silent[d.MMSI], d)
		}
	}
	for _, d := range now.Leaps {
		if d.MarkTold(); stands(&d) {
			silent[d.MMSI] = append(silent[d.MMSI], &d)
		}
	}
	for g := 0; g < len(vessels) && len(silent) > 0; g++ {
		v, group := &vessels[g], &s.Groups[g]
		fix := group.NewestFix()
		if fix == nil {
			continue
		}
		k := slices.IndexFunc(silent[fix.MMSI], func(d *state.Distrust) bool { return returnsAs(d, fix, sites, now) })
		if k < 0 {
			continue
		}
		d := silent[fix.MMSI][k]
		giveLeap(d, group, s, sites)
		if d.Falseness > v.Falseness {
			v.Falseness, v.Elsewhere = d.Falseness, d.Elsewhere
		}
		if d.UnseenS > v.Told.UnseenS {
			v.Told.UnseenS, v.Told.UnseenMs = d.UnseenS, d.HeardMs
		}
	}
}

// giveLeap gives the leap to a group's broadcasts, unless one of them knows better.
func giveLeap(d *state.Distrust, g *scene.Group, s *scene.Scene, sites local.Sites) {
	var unaware []*local.Track
	for source := range s.Voices(g) {
		switch t := sites.TrackOf(source); {
		case !source.Broadcast || source.MMSI != d.MMSI:
		case t.Leap != local.Leap{}:
			return
		case d.IsUnknownTo(t):
			unaware = append(unaware, t)
		}
	}
	for _, t := range unaware {
		t.Leap = leapOf(d)
	}
}

// NoteDistrust returns the list after a step, oldest first. What is heard now replaces what was listed.
func NoteDistrust(before []state.Distrust, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) []state.Distrust {
	const worthKeeping = 0.1
	var fresh []state.Distrust
	listed, leaping, heard := map[uint32]bool{}, map[uint32]bool{}, map[uint32][]*scene.Source{}
	for k := range before {
		listed[before[k].MMSI] = true
	}
	isDoubted := func(v *state.Vessel) bool { return v.Leap.IsPlain() || v.Falseness > worthKeeping }
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return isDoubted(v) || listed[v.Told.MMSI] }) {
		v := &vessels[g]
		fix := s.Groups[g].NewestFix()
		if fix == nil || fix.Standing != scene.Current || len(heard[fix.MMSI]) == mostSenders {
			continue
		}
		if heard[fix.MMSI] = append(heard[fix.MMSI], fix); isDoubted(v) {
			lat, lon := now.Place(&fix.Point)
			leaping[fix.MMSI] = leaping[fix.MMSI] || v.Leap.IsPlain()
			fresh = append(fresh, state.Distrust{
				MMSI: fix.MMSI, HeardMs: now.TimeMs - int64(fix.AgeMs), Lat: lat, Lon: lon, LeapM: v.Leap.WayM, LeaptMs: v.Leap.AfterMs, FromFirst: v.Leap.FromFirst,
				Falseness: v.Falseness, Elsewhere: v.Elsewhere, UnseenS: v.Told.UnseenS,
			})
		}
	}
	var list []state.Distrust
	cleared := clearingsIn(before, now.Leaps)
	for _, d := range before {
		isSame := func(fix *scene.Source) bool {
			return isWithin(&d, min(now.TimeMs-d.HeardMs, scan.DormantMs), fix, now) || returnsAs(&d, fix, sites, now)
		}
		switch k := slices.IndexFunc(heard[d.MMSI], isSame); {
		case d.Cleared:
			if now.TimeMs-d.HeardMs <= clearedKeptMs && !leaping[d.MMSI] {
				list = append(list, d)
			}
		case k < 0:
			if now.TimeMs-d.HeardMs <= state.DistrustKeptMs && !cleared.outdate(&d) {
				list = append(list, d)
			}
		case d.HasLeapt() && !leaping[d.MMSI]:
			fresh = append(fresh, clearedAt(&d, heard[d.MMSI][k], now))
		}
	}
	return append(list, fresh...)
}

// KeepDistrusted gives a memory the newest of a list, and returns how many it has no room for. It comes after KeepGone.
func KeepDistrusted(m *state.Memory, list []state.Distrust) (forgotten int) {
	m.Distrusted = list[max(0, len(list)-m.Room()):]
	return len(list) - len(m.Distrusted)
}

func clearedAt(d *state.Distrust, fix *scene.Source, now *state.Moment) state.Distrust {
	lat, lon := now.Place(&fix.Point)
	return state.Distrust{MMSI: d.MMSI, HeardMs: now.TimeMs, Lat: lat, Lon: lon, LeaptMs: d.LeaptMs, Cleared: true}
}
