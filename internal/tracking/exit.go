package tracking

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A broadcast can leap so far over a border that one fusion sees only a silence, and the other a newcomer. But the first hears
// of the label's departure. So it lists an exit, and tells the others where it last heard the broadcast. Whoever has a newcomer
// of that MMSI from just then can work out the step. If the sender is heard in its old place again, the exit is taken back: it
// was a stray fix, or a namesake's, or the broadcast has leapt back.

// An exit is told for so long, though it is kept for as long as a clearing.
const exitToldMs = 30_000

// takenBack is left in a strand in place of such a leap. It is no longer a newcomer, but the broadcast may leap to it again.
var takenBack = leap{afterMs: 1}

func (d *Distrust) isExit() bool { return d.LeftMs != 0 && !d.Cleared }

// exitAt returns the entry for a broadcast whose label is next reported elsewhere, at some time.
func (t *strand) exitAt(leftMs int64) Distrust {
	l := t.leap
	if !l.isPlain() {
		l = leap{afterMs: t.measuredMs(), fromFirst: t.measuredMs() <= t.sinceMs}
	}
	return Distrust{MMSI: t.report.MMSI, HeardMs: t.timeMs, Lat: t.report.Lat, Lon: t.report.Lon, LeapM: l.wayM, LeaptMs: l.afterMs, FromFirst: l.fromFirst, LeftMs: leftMs}
}

// withExits returns a list with the first exit of each MMSI.
func withExits(list, exits []Distrust) []Distrust {
	if len(exits) == 0 {
		return list
	}
	list, listed := slices.Clip(list), map[uint32]bool{}
	for k := range list {
		listed[list[k].MMSI] = listed[list[k].MMSI] || list[k].isExit()
	}
	for _, d := range exits {
		if !listed[d.MMSI] {
			list, listed[d.MMSI] = append(list, d), true
		}
	}
	return list
}

// stepTo returns the way from an exit to where a fix's sender was at that time, to go by its velocity.
func (d *Distrust) stepTo(fix *scene.Source, now *moment) gaussian.Vector {
	return d.wayTo(now.place(&fix.Point)).Plus(float64(d.HeardMs-now.TimeMs)/1000, gaussian.Vector{E: fix.Ve, N: fix.Vn})
}

// isBackAs reports whether a fix from after an exit goes on from there.
func (d *Distrust) isBackAs(fix *scene.Source, sites siteList, now *moment) bool {
	const withinM = 3 * leapM
	return sites.strandOf(fix).measuredMs() > d.LeftMs && d.stepTo(fix, now).LengthM2() < withinM*withinM
}

// keepExit appends what is left of an exit after some fixes of its MMSI. A leap that it had made before is not taken back.
func (d *Distrust) keepExit(list []Distrust, heard []*scene.Source, sites siteList, now *moment) []Distrust {
	switch back := slices.IndexFunc(heard, func(fix *scene.Source) bool { return d.isBackAs(fix, sites, now) }); {
	case back < 0 && now.TimeMs-d.LeftMs <= clearedKeptMs:
		return append(list, *d)
	case back >= 0 && !d.hasLeapt():
		return append(list, d.takenBackAt(heard[back], now))
	}
	return list
}

// takenBackAt returns the clearing that ends the leap of an exit, wherever that has led.
func (d *Distrust) takenBackAt(fix *scene.Source, now *moment) Distrust {
	cleared := d.clearedAt(fix, now)
	cleared.LeftMs = d.LeftMs
	return cleared
}

// takeBack reports whether a sender's leap of some time has been taken back.
func (c clearings) takeBack(mmsi uint32, leaptMs int64) bool {
	return slices.ContainsFunc(c[mmsi], func(d *Distrust) bool { return d.LeftMs != 0 && d.LeaptMs == leaptMs })
}

// followExits gives their leaps to the newcomers that other fusions' exits lead to, and ends those that are taken back.
// It returns the list with a clearing for each newcomer whose step has undone its leap.
func followExits(list []Distrust, vessels []vessel, s *scene.Scene, sites siteList, now *moment) []Distrust {
	if len(now.Leaps) == 0 {
		return list
	}
	cleared, exits := clearingsIn(list, now.Leaps), map[uint32][]*Distrust{}
	for k := range now.Leaps {
		if d := &now.Leaps[k]; d.isExit() && !cleared.takeBack(d.MMSI, d.LeaptMs) && len(exits[d.MMSI]) < mostSenders {
			exits[d.MMSI] = append(exits[d.MMSI], d)
		}
	}
	list = slices.Clip(list)
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		if v.leap.isPlain() && cleared.takeBack(group.MMSI, v.leap.afterMs) {
			v.leap = leap{}
			for source := range s.Voices(group) {
				sites.strandOf(source).leap = takenBack
			}
		}
		for _, d := range exits[group.MMSI] {
			if fix := newestFix(group, s); fix != nil && d.leadTo(d.newcomers(group, s, sites), d.stepTo(fix, now)) {
				list = append(list, d.takenBackAt(fix, now))
			}
		}
	}
	return list
}

// newcomers returns a group's broadcasts, if the first of them began with an exit and none has a leap yet.
func (d *Distrust) newcomers(g *scene.Group, s *scene.Scene, sites siteList) (strands []*strand) {
	const aboutMs = 10_000 // receivers differ in their delays, and a live memory may have had the reports out of order
	began := false
	for source := range s.Voices(g) {
		switch t := sites.strandOf(source); {
		case !source.Broadcast || source.MMSI != d.MMSI:
		case t.leap == takenBack:
			strands, began = append(strands, t), true
		case t.leap != leap{} || t.sinceMs < d.HeardMs-aboutMs:
			return nil
		default:
			strands, began = append(strands, t), began || d.HeardMs < t.sinceMs && t.sinceMs <= d.LeftMs+aboutMs
		}
	}
	if !began {
		return nil
	}
	return strands
}

// leadTo gives some strands an exit's leap and a step, if no vessel could have made that. It reports whether the two cancel.
func (d *Distrust) leadTo(strands []*strand, step gaussian.Vector) (undone bool) {
	if len(strands) == 0 || canSail(step, d.LeftMs-d.HeardMs) {
		return false
	}
	l := d.leap()
	if l.isUndoneBy([2]float64{step.E, step.N}) {
		return true
	}
	l.wayM = [2]float32{l.wayM[0] + float32(step.E), l.wayM[1] + float32(step.N)}
	for _, t := range strands {
		t.leap = l
	}
	return false
}
