package local

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/trackid"
)

// Heard is the newest of one label's reports among those that a step reads for the first time.
type Heard struct {
	Key    scan.Key
	Batch  *scan.Batch
	Report *scan.Reading
	At     int
	// FirstMs is the time of the oldest of them, and PreviousMs that of the last but one, or 0.
	FirstMs, PreviousMs int64
	Overtaken           bool
}

// firstAfter returns the time of the oldest of those reports that is known to be after a time. The newest is.
func (h *Heard) firstAfter(timeMs int64) int64 {
	switch {
	case h.FirstMs > timeMs:
		return h.FirstMs
	case h.PreviousMs > timeMs:
		return h.PreviousMs
	}
	return h.Batch.TimeMs
}

// endCreep forgets how far the vessel had got from a measurement that has been replaced at some age.
func (t *Track) endCreep(ageMs int64) {
	if ageMs > scan.MovingBroadcastMs {
		t.Offset = [2]float32{}
	}
	t.Creep = Creep{}
}

// SeedOf derives an id from a local track's first report, so that both memories choose the same one. All receivers agree on
// a broadcast's, so that it does not change when a slow one is heard; the square of about 10 km tells two with one MMSI apart.
func SeedOf(site *coast.Site, h *Heard) trackid.ID {
	const squaresPerDegree = 10
	id, report := trackid.ID(0).Mix(uint64(FirstSecond(h.FirstMs))), h.Report
	if site.Kind == coast.AIS && report.MMSI != 0 {
		square := func(degrees float64) uint64 { return uint64(int64(math.Floor(degrees * squaresPerDegree))) }
		return id.Mix(uint64(report.MMSI)).Mix(square(report.Lat)).Mix(square(report.Lon))
	}
	for k := range len(site.ID) {
		id = id.Mix(uint64(site.ID[k]))
	}
	return id.Mix(uint64(h.Key))
}

// FirstSecond returns the number of the first whole second at or after a time.
func FirstSecond(timeMs int64) int64 { return (timeMs + scan.SecondMs - 1) / scan.SecondMs }

// Take moves a local track on to a report. It must own its history.
func (t *Track) Take(h *Heard, site *coast.Site, isDeaf bool) {
	if previousMs := max(t.TimeMs, h.PreviousMs); previousMs != 0 {
		t.GapMs = UsualGap(t.GapMs, h.Batch.TimeMs-previousMs)
	}
	if h.Key != t.Key {
		t.Key, t.FormerKey, t.RelabelledMs = h.Key, t.Key, h.firstAfter(t.TimeMs)
	}
	measuredMs, jolts, reckoned := int64(0), false, false
	if t.Report != nil {
		measuredMs = t.MeasuredMs()
		leapt := t.Leap
		jolts = t.noteSigns(h.Report, h.Batch.TimeMs, site)
		t.slipTo(h.Report, h.Batch.TimeMs)
		t.Stirred = t.Stirred || t.Leap != leapt
		if nextMs := h.firstAfter(t.TimeMs); nextMs-t.TimeMs > scan.SteadyGapMs {
			t.ResumedMs = nextMs
		}
		reckoned = t.isReckonedTo(h.Report, h.Batch.TimeMs-t.TimeMs, site)
	}
	t.UpdatedMs = t.updatedAfter(h.Report, h.Batch.TimeMs, isDeaf, reckoned && !jolts)
	t.noteProof(h.Report, h.Batch.TimeMs, site, reckoned)
	t.Report, t.Particulars, t.LongLabel = h.Report, h.Batch.ParticularsOf(h.Report), h.Batch.LongLabel(h.At)
	t.TimeMs, t.Superseded, t.Detached = h.Batch.TimeMs, false, false
	t.Copying.note(h.Report, t.TimeMs)
	if ageMs := t.MeasuredMs() - measuredMs; ageMs > 0 {
		t.endCreep(ageMs)
	}
	t.Plain = t.IsPlain()
}
