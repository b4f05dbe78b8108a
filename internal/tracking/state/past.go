package state

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
)

// Past is a broadcast's newest fix, with the far leaps that led to it.
type Past struct {
	TimeMs int64    `json:"time_ms"`
	Key    scan.Key `json:"key"`
	Lat    float64  `json:"lat"`
	Lon    float64  `json:"lon"`
	Ve     float64  `json:"ve"`
	Vn     float64  `json:"vn"`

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
func PastOf(key scan.Key, report *api.State, timeMs int64) Past {
	return Past{TimeMs: timeMs, Key: key, Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}
}

func (p *Past) fix() Fix { return Fix{TimeMs: p.TimeMs, Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn} }

// State returns the fix's place and velocity.
func (p *Past) State() *api.State { return &api.State{Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn} }

// Leap returns the far leaps that led to the fix, as one.
func (p *Past) Leap() local.Leap {
	return local.Leap{WayM: p.LeapM, AfterMs: p.LeaptMs, FromFirst: p.FromFirst}
}

// IsForgotten reports whether the past says nothing about a fix of some time.
func (p *Past) IsForgotten(timeMs int64) bool {
	return timeMs-p.TimeMs > DistrustKeptMs || timeMs-p.TimeMs > scan.ForgetAfterMs && p.LeapM == [2]float32{}
}

// Then returns the past after one more fix, and the leap to that, if it is one. Under another label it may be a namesake's,
// which shows once the first is heard again.
func (p *Past) Then(next Past) (Past, *FarLeap) {
	if p.TimeMs == 0 || p.IsForgotten(next.TimeMs) {
		return next, nil
	}
	next.LeapM, next.LeaptMs, next.FromFirst, next.Followed, next.Returned = p.LeapM, p.LeaptMs, p.FromFirst, true, p.Returned
	step, far := p.stepTo(&next)
	if next.Key != p.Key && step.LengthM2() > DoubtedWithinM*DoubtedWithinM {
		return PastOf(next.Key, next.State(), next.TimeMs), nil
	}
	if !far {
		return next, nil
	}
	mark, before := &FarLeap{From: *p}, p.Leap()
	if !before.IsPlain() {
		next.LeaptMs, next.FromFirst = p.TimeMs, !p.Followed
	}
	next.LeapM = [2]float32{p.LeapM[0] + float32(step.E), p.LeapM[1] + float32(step.N)}
	switch {
	case IsAbout(p.LeapM, [2]float32{-float32(step.E), -float32(step.N)}):
		mark.Ends, next.LeapM, next.Returned = p.LeapM, [2]float32{}, true
	case p.Returned && (next.Key != p.Key || gaussian.Length2(next.LeapM) > DoubtedWithinM*DoubtedWithinM): // two ships that share an MMSI are heard by turns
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
	step = from.WayTo(&to, seconds)
	return step, !CanSail(step, spanMs) && !CanSail(from.WayTo(&to, 0), spanMs) && math.Sqrt(step.LengthM2()) > (from.Speed()+to.Speed())*seconds
}

// IsAbout reports whether two ways are one leap's, as two fusions or two fixes have measured it.
func IsAbout(a, b [2]float32) bool {
	const withinM = 3 * local.LeapM
	return gaussian.Length2([2]float32{a[0] - b[0], a[1] - b[1]}) < withinM*withinM
}
