package stitch

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
)

// mayTakeLightly reports whether a local track's history can pass over its next report, which has its label and lies on its course.
func (s *stitcher) mayTakeLightly(t *local.Track, h *local.Heard) bool {
	if t.Lot >= s.level || !t.Plain || t.Astray || !s.outlines[t.Vessel].IsLight() {
		return false
	}
	r := h.Report
	switch {
	case r.IsStuckAt(t.Report), h.Batch.TimeMs-t.MeasuredMs() > scan.MovingBroadcastMs && r.ClaimedM2() < t.Report.ClaimedM2():
		return false
	case r.ChangeMps(t.Report) > scan.RoundingMps:
		return true
	case r.MMSI != 0:
		return r.IsStill() || r.ClaimedM2() > t.Report.ClaimedM2()
	}
	return r.ClaimedM2() > t.Report.ClaimedM2() && h.Batch.TimeMs-t.UpdatedMs < local.SlowTurnMs
}

// saysMore reports whether a local track's next report says anything new of its vessel besides where that is.
func saysMore(t *local.Track, h *local.Heard, v *state.Vessel) bool {
	r, was, particulars := h.Report, t.Report, h.Batch.ParticularsOf(h.Report)
	// A relay's track has the MMSI only now and then, which says nothing of a vessel that receivers hear.
	flickers := func() bool {
		return r.MMSI+was.MMSI == v.MMSI && v.HeardFromMs != 0 && !v.Dark && !was.Status.Given && !r.Status.Given
	}
	if r.MMSI != was.MMSI && !flickers() || r.Status != was.Status || r.ViaAIS != was.ViaAIS {
		return true
	}
	if particulars == nil || particulars == t.Particulars || t.Particulars != nil && *particulars == *t.Particulars {
		return false
	}
	return v.Particulars == nil || *particulars != *v.Particulars
}
