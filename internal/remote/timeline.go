package remote

import (
	"iter"
	"slices"
	"sync"

	"coastpic/api"
)

// Timeline is the register at the last final, and at each open second. Its methods return a new one, and compute nothing:
// a register is made when it is first asked for. The final of a second shares that of its revision 0, unless more fixes have come.
type Timeline struct {
	closedMs int64
	closed   Lazy     // nil until there has been a fix
	open     []second // those that have fixes, in order
	closing  []second // those that the last final has closed

	// Ahead has the newest live step's live fixes: see AheadOf.
	Ahead LazyFixes
}

// Lazy returns a register, on any goroutine. A nil one stands for none.
type Lazy func() *Register

// Get allows for that.
func (l Lazy) Get() *Register {
	if l == nil {
		return nil
	}
	return l()
}

// With returns the register after some more scans, which are of one second.
func (l Lazy) With(scans ...Scan) Lazy {
	return sync.OnceValue(func() *Register {
		var fixes []fix
		for _, scan := range scans {
			fixes = append(fixes, scan.fixes...)
		}
		return l.Get().with(fixes).sweptAt(scans[0].SecondMs)
	})
}

// LazyFixes is as Lazy.
type LazyFixes func() LiveFixes

// Get allows for nil.
func (l LazyFixes) Get() LiveFixes {
	if l == nil {
		return nil
	}
	return l()
}

type second struct {
	timeMs int64
	scans  []Scan
	after  Lazy
}

// Scan is some late fixes that a sector has taken.
type Scan struct {
	SecondMs   int64 // the first whose pictures have them
	AcceptedMs int64
	Own        bool // the sector has given their verdicts
	fixes      []fix
}

// ScanOf takes one whose reports all have their FixMs. It keeps none of its memory but the site's id.
func ScanOf(scan *api.Scan, acceptedMs int64) Scan {
	fixes := make([]fix, len(scan.Tracks))
	for i := range fixes {
		fixes[i] = fixOf(scan.Site, scan.TimeMs, &scan.Tracks[i])
	}
	return Scan{SecondMs: (scan.TimeMs + 999) / 1000 * 1000, AcceptedMs: acceptedMs, fixes: fixes}
}

// Resume returns the timeline of a final's saved register.
func Resume(finalMs int64, saved []Packed, ahead ...*LiveFix) Timeline {
	t := Timeline{closedMs: finalMs, Ahead: func() LiveFixes { return ahead }}
	if len(saved) == 0 {
		return t
	}
	r := &Register{make([]*block, len(saved))}
	for i := range saved {
		r.blocks[i] = &block{Packed: saved[i]}
	}
	t.closed = func() *Register { return r }
	return t
}

// With adds a scan. If its second has closed, the later ones still get its fixes.
func (t Timeline) With(scan Scan) Timeline {
	place, found := slices.BinarySearchFunc(t.open, scan.SecondMs, func(s second, timeMs int64) int { return int(s.timeMs - timeMs) })
	t.open = slices.Clone(t.open)
	switch {
	case scan.SecondMs <= t.closedMs:
		t.closed = t.closed.With(scan)
	case found:
		t.open[place].scans = append(slices.Clip(t.open[place].scans), scan)
	default:
		t.open = slices.Insert(t.open, place, second{timeMs: scan.SecondMs, scans: []Scan{scan}})
	}
	for ; place < len(t.open); place++ {
		s := &t.open[place]
		s.after = t.At(s.timeMs - 1000).With(s.scans...)
	}
	return t
}

// At returns the register at the last final, or at a later second.
func (t Timeline) At(timeMs int64) Lazy {
	for _, s := range slices.Backward(t.open) {
		if s.timeMs <= timeMs {
			return s.after
		}
	}
	return t.closed
}

// Close makes a second final.
func (t Timeline) Close(timeMs int64) Timeline {
	const sweptEveryMs = 60_000 // while no fixes come
	t.closedMs, t.closed, t.closing = timeMs, t.At(timeMs), nil
	for len(t.open) > 0 && t.open[0].timeMs <= timeMs {
		t.closing, t.open = append(t.closing, second{scans: t.open[0].scans}), t.open[1:]
	}
	if before := t.closed; before != nil && len(t.open) == 0 && timeMs%sweptEveryMs == 0 {
		t.closed = sync.OnceValue(func() *Register { return before().sweptAt(timeMs) })
	}
	return t
}

// OwnScans returns those that the last final, or an open second, is the first to have.
func (t Timeline) OwnScans(timeMs int64) (own []Scan) {
	seconds := t.closing
	if timeMs > t.closedMs {
		seconds = slices.DeleteFunc(slices.Clone(t.open), func(s second) bool { return s.timeMs != timeMs })
	}
	for _, s := range seconds {
		own = append(own, s.scans...)
	}
	return slices.DeleteFunc(own, func(s Scan) bool { return !s.Own })
}

// Settle makes a final's register, so that the chain holds no earlier one, and lets go of the drawings that only earlier seconds need.
func (l Lazy) Settle(finalMs int64) {
	for _, b := range l.Get().all() {
		if turnAt(b.Key, finalMs).endMs()-turnMs == finalMs {
			b.forgetBefore(finalMs)
		}
	}
}

// AcceptedSince yields the open seconds that have had a scan accepted since some time on the log's clock.
func (t Timeline) AcceptedSince(clockMs int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, s := range t.open {
			if s.scans[len(s.scans)-1].AcceptedMs >= clockMs && !yield(s.timeMs) {
				return
			}
		}
	}
}
