package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
)

// A broadcast can leap so far that one fusion sees only a silence, and another a newcomer. But a site's home has all its
// reports. It keeps one past for each MMSI of the site, and marks the fix at which that leaps. A fusion that was not given
// the fix before takes the home's word.

// Past is a broadcast's newest fix, with the far leaps that led to it.
type Past struct {
	TimeMs int64   `json:"time_ms"`
	Key    Key     `json:"key"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
	Ve     float64 `json:"ve"`
	Vn     float64 `json:"vn"`

	LeapM     [2]float32 `json:"leap_m,omitzero"`
	LeaptMs   int64      `json:"leapt_ms,omitzero"` // the time of the last fix before the first of them
	FromFirst bool       `json:"from_first,omitzero"`
	Followed  bool       `json:"followed,omitzero"` // it is not the first fix
	Returned  bool       `json:"returned,omitzero"` // an earlier leap was undone
}

// FarLeap is a step of a broadcast that no vessel could have sailed.
type FarLeap struct {
	From Past `json:"from"`
	To   Past `json:"to"`
	// Ends is a leap that no longer stands, in which case that of To does not count.
	Ends [2]float32 `json:"ends,omitzero"`
}

// PastOf returns a report as the first fix of its MMSI.
func PastOf(key Key, report *api.State, timeMs int64) Past {
	return Past{TimeMs: timeMs, Key: key, Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}
}

func (p *Past) fix() fix { return fix{timeMs: p.TimeMs, lat: p.Lat, lon: p.Lon, ve: p.Ve, vn: p.Vn} }

func (p *Past) state() *api.State { return &api.State{Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn} }

func (p *Past) leap() leap { return leap{p.LeapM, p.LeaptMs, p.FromFirst} }

// IsForgotten reports whether the past says nothing about a fix of some time.
func (p *Past) IsForgotten(timeMs int64) bool {
	return timeMs-p.TimeMs > distrustKeptMs || timeMs-p.TimeMs > ForgetAfterMs && p.LeapM == [2]float32{}
}

// Then returns the past after one more fix, and the leap to that, if it is one. Under another label it may be a namesake's,
// which shows once the first is heard again.
func (p *Past) Then(next Past) (Past, *FarLeap) {
	if p.TimeMs == 0 || p.IsForgotten(next.TimeMs) {
		return next, nil
	}
	next.LeapM, next.LeaptMs, next.FromFirst, next.Followed, next.Returned = p.LeapM, p.LeaptMs, p.FromFirst, true, p.Returned
	step, far := p.stepTo(&next)
	if next.Key != p.Key && step.LengthM2() > doubtedWithinM*doubtedWithinM {
		return PastOf(next.Key, next.state(), next.TimeMs), nil
	}
	if !far {
		return next, nil
	}
	mark, before := &FarLeap{From: *p}, p.leap()
	if !before.isPlain() {
		next.LeaptMs, next.FromFirst = p.TimeMs, !p.Followed
	}
	next.LeapM = [2]float32{p.LeapM[0] + float32(step.E), p.LeapM[1] + float32(step.N)}
	switch {
	case isAbout(p.LeapM, [2]float32{-float32(step.E), -float32(step.N)}):
		mark.Ends, next.LeapM, next.Returned = p.LeapM, [2]float32{}, true
	case p.Returned && (next.Key != p.Key || length2(next.LeapM) > doubtedWithinM*doubtedWithinM): // two ships that share an MMSI are heard by turns
		mark.Ends = next.LeapM
	}
	mark.To = next
	return next, mark
}

// ThenNamesake is Then for a fix under another label, in a second in which two had the MMSI. It can end a leap, but begins none.
func (p *Past) ThenNamesake(next Past) (Past, *FarLeap) {
	shared := *p
	if _, far := p.stepTo(&next); far {
		shared.Returned = true
	}
	return shared.Then(next)
}

// stepTo returns the way to a fix from where the past's course leads, and whether that is beyond any vessel and any turn.
func (p *Past) stepTo(next *Past) (step gaussian.Vector, far bool) {
	from, to, spanMs := p.fix(), next.fix(), next.TimeMs-p.TimeMs
	seconds := float64(spanMs) / 1000
	step = from.wayTo(&to, seconds)
	return step, !canSail(step, spanMs) && !canSail(from.wayTo(&to, 0), spanMs) && math.Sqrt(step.LengthM2()) > (from.speed()+to.speed())*seconds
}

// isAbout reports whether two ways are one leap's, as two fusions or two fixes have measured it.
func isAbout(a, b [2]float32) bool {
	const withinM = 3 * leapM
	return length2([2]float32{a[0] - b[0], a[1] - b[1]}) < withinM*withinM
}

// farLeaps returns the home's last word on each fix up to the moment, in order of time.
func (m *moment) farLeaps() (marks []Departure) {
	for _, d := range m.Departures {
		if d.Mark != nil && d.TimeMs <= m.TimeMs {
			marks = append(marks, d)
		}
	}
	byFix := func(a, b Departure) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Mark.MMSI, b.Mark.MMSI))
	}
	slices.SortFunc(marks, func(a, b Departure) int { return cmp.Or(byFix(a, b), cmp.Compare(b.Mark.AsOf, a.Mark.AsOf)) })
	marks = slices.CompactFunc(marks, func(a, b Departure) bool { return byFix(a, b) == 0 })
	return slices.DeleteFunc(marks, func(d Departure) bool { return d.Mark.Leap == nil })
}

// followFarLeaps gives the strands the leaps that began beyond the fusion's reach. It returns a list of doubts, with the ends of such leaps.
func (l siteList) followFarLeaps(list []Distrust, g *glance, now *moment) []Distrust {
	marks := now.farLeaps()
	if len(marks) == 0 {
		return list
	}
	list, numbers, ends := slices.Clone(list), now.numbers(), map[uint32]int{}
	for k := range list {
		if list[k].LeftMs != 0 {
			ends[list[k].MMSI] = k
		}
	}
	for _, d := range marks {
		far := d.Mark.Leap
		end := Distrust{MMSI: d.Mark.MMSI, HeardMs: d.TimeMs, LeapM: far.Ends, Cleared: true, LeftMs: d.TimeMs}
		if k, listed := ends[end.MMSI]; end.hasLeapt() && listed { // or ships that are heard by turns would fill the list
			list[k] = end
		} else if end.hasLeapt() {
			ends[end.MMSI], list = len(list), append(list, end)
		}
		number, known := numbers[d.Site]
		key, arrives := far.To.Key, !now.Reaches(far.From.state()) && now.Reaches(far.To.state())
		isNamesake := far.From.Key != far.To.Key && end.hasLeapt()
		if isNamesake && !arrives { // the other label was taken to have leapt
			key = far.From.Key
		}
		if !known || !arrives && !isNamesake {
			continue
		}
		if k, found := l[number].find(key); found {
			l[number].strands[k].stir()
			g.glimpses[number][k].stirs = true
			l[number].strands[k].takeFarLeap(far, d.Mark.MMSI)
		}
	}
	return list
}

// takeFarLeap may be called again in each step while the leap's second is open.
func (t *strand) takeFarLeap(far *FarLeap, mmsi uint32) {
	switch {
	case t.report.MMSI != mmsi || t.timeMs < far.To.TimeMs || t.leap.afterMs >= far.To.TimeMs:
	case far.Ends != [2]float32{}:
		if isAbout(t.leap.wayM, far.Ends) {
			t.leap.wayM = [2]float32{}
		}
	case t.leap.afterMs != far.To.LeaptMs:
		t.leap = far.To.leap()
	}
}
