package shelf

import (
	"cmp"
	"math"
	"slices"
)

// Times is the range of some reports' times, which may lie at any distance from when they were logged.
type Times struct {
	MinMs int64 `json:"min_ms"`
	MaxMs int64 `json:"max_ms"`
}

// NoTimes is the range of no reports.
var NoTimes = Times{math.MaxInt64, math.MinInt64}

// With widens the range to take in a time.
func (t Times) With(ms int64) Times { return Times{min(t.MinMs, ms), max(t.MaxMs, ms)} }

// Holds reports whether a time is in the range.
func (t Times) Holds(ms int64) bool { return t.MinMs <= ms && ms <= t.MaxMs }

// Meets reports whether two ranges have a time in common.
func (t Times) Meets(other Times) bool { return max(t.MinMs, other.MinMs) <= min(t.MaxMs, other.MaxMs) }

// Ranges cover some times more closely than one range can: a site whose clock is a year out gets one of its own.
// They are in order, and do not meet.
type Ranges []Times

const (
	// A stretch that needs more ranges has Cells too. An hour's ranges only spare the reading of seals.
	mostRanges = 8
	// Times that are this close share a range, so a stretch of honest sites has only one or two.
	nearMs = 5000
)

// with takes in a time. If that makes too many ranges, the two that are closest become one.
func (r Ranges) with(ms int64) Ranges {
	at, _ := slices.BinarySearchFunc(r, ms, func(t Times, ms int64) int { return cmp.Compare(t.MaxMs, ms) })
	if at < len(r) && r[at].Holds(ms) {
		return r
	}
	if r = slices.Insert(r, at, Times{ms, ms}); len(r) == 1 {
		return r
	}
	gapAfter := func(i int) uint64 { return uint64(r[i+1].MinMs) - uint64(r[i].MaxMs) } // it may not fit an int64
	closest := 0
	for i := range len(r) - 1 {
		if gapAfter(i) < gapAfter(closest) {
			closest = i
		}
	}
	if len(r) <= mostRanges && gapAfter(closest) > nearMs {
		return r
	}
	r[closest].MaxMs = r[closest+1].MaxMs
	return slices.Delete(r, closest+1, closest+2)
}

// or returns the ranges of a seal that may be from before there were any.
func (r Ranges) or(whole Times) Ranges {
	if len(r) == 0 && whole != NoTimes {
		return Ranges{whole}
	}
	return r
}

// BeginTimes starts a seal with no reports, after the stretch before it.
func (s *Seal) BeginTimes(previous *Seal) {
	s.Times, s.HourTimes = NoTimes, NoTimes
	if EndOfHour(s.StartMs) == EndOfHour(previous.StartMs) {
		s.HourTimes, s.HourRanges = previous.HourTimes, slices.Clone(previous.HourRanges.or(previous.HourTimes))
	}
}

// AddTime takes note of a scan's time.
func (s *Seal) AddTime(ms int64) {
	s.Times, s.HourTimes = s.Times.With(ms), s.HourTimes.With(ms)
	s.Ranges, s.HourRanges = s.Ranges.with(ms), s.HourRanges.with(ms)
	s.scansMs = append(s.scansMs, ms)
}

// EndTimes comes after the last scan.
func (s *Seal) EndTimes() {
	if len(s.Ranges) == mostRanges {
		s.Cells = cellsOf(s.scansMs)
	}
	s.scansMs = nil
}

// MayHold reports whether the stretch can have a report of some times.
func (s *Seal) MayHold(t Times) bool {
	return slices.ContainsFunc(s.Ranges.or(s.Times), t.Meets) && (len(s.Cells) == 0 || s.Cells.meet(t))
}

// HourMayHold is MayHold for the stretch and those before it in its hour.
func (s *Seal) HourMayHold(t Times) bool {
	return slices.ContainsFunc(s.HourRanges.or(s.HourTimes), t.Meets)
}
