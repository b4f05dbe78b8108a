package local

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scan"
)

// Not every site is a tracker. A drill, an integrator's trial or a list of buoys sends tracks that were written out: they have no noise,
// hold their velocities exactly, and may state a speed and never move. In a tracker each of those is a fault, and in a script none is.

// origin is what a site's tracks have shown of how they are made.
type origin struct {
	Tracker  bool // some have been noisy, or have had a filter's covariances, each its own
	Scripted bool // it is no tracker, and most of them hold their velocities
}

// MarksOfScan tallies the marks of a tracker on the tracks of one scan.
type MarksOfScan struct {
	tracks, steady int
	tracker        bool
	filteredM2     float64 // what the last track with a filter's covariance claimed
}

// Add takes in a local track and its next report.
func (m *MarksOfScan) Add(t *Track, next *scan.Reading) {
	if m.tracks++; t.isUncorrected() && next.ChangeMps(t.Report) <= scan.RoundingMps {
		m.steady++
	}
	if m.tracker {
		return
	}
	m.tracker = t.Idleness.Corrections == noisyFrom || isSharpenedFrom(next, t.Report)
	if next.Cov[gaussian.EU]+next.Cov[gaussian.NV] > 0 {
		m.tracker = m.tracker || m.filteredM2 > 0 && m.filteredM2 != next.ClaimedM2()
		m.filteredM2 = next.ClaimedM2()
	}
}

func (o *origin) Note(marks *MarksOfScan) {
	o.Tracker = o.Tracker || marks.tracker
	o.Scripted = !o.Tracker && 2*marks.steady > marks.tracks
}
