package stitch

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/state"
)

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
