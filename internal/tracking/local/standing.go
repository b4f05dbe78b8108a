package local

import (
	"cmp"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// UsualGap follows a longer gap quickly and a shorter one slowly. One outage does not move it far.
func UsualGap(beforeMs int32, nowMs int64) int32 {
	if beforeMs == 0 {
		return int32(min(nowMs, scan.SlowestScanMs))
	}
	return max(int32(min(nowMs, 2*int64(max(beforeMs, scan.SecondMs)), scan.SlowestScanMs)), beforeMs*3/4)
}

// IsSteady reports whether a local track has been reported in every second lately.
func (t *Track) IsSteady() bool {
	const steadyForMs = 4000
	return t.GapMs <= scan.SteadyGapMs && t.TimeMs-max(t.SinceMs, t.ResumedMs) >= steadyForMs
}

// ExpectedGapMs is how long a local track may go between reports. A receiver that passes on each message as it comes is as
// slow as the transponders; one that has been reporting every second is held to that.
func (s *Site) ExpectedGapMs(t *Track, described *coast.Site) int64 {
	if !t.IsSteady() && t.Report.IsBroadcast(described) {
		return t.Report.BroadcastGapMs()
	}
	return int64(max(cmp.Or(t.GapMs, s.GapMs), scan.SecondMs))
}

// PatienceMs is how long a local track that is expected every so often may go unreported before it has ended.
func PatienceMs(gapMs int64) int64 { return 2*gapMs + scan.SecondMs }

// MissedAfterMs is how long such a local track may go unreported before it has missed its turn.
func MissedAfterMs(gapMs int64) int64 { return (9*gapMs + 9) / 10 }

// EndMs is the time after which a local track has ended, unless it is reported again.
func (s *Site) EndMs(t *Track, described *coast.Site) int64 {
	return t.TimeMs + PatienceMs(s.ExpectedGapMs(t, described))
}

// Standing says whether a site still reports a local track, if it has said all that it will about the times up to heardMs.
func (s *Site) Standing(t *Track, described *coast.Site, heardMs int64) scene.Standing {
	switch unheardMs, gapMs := heardMs-t.TimeMs, s.ExpectedGapMs(t, described); {
	case t.Superseded, t.IsStale(), s.HasFrozen(t), unheardMs > PatienceMs(gapMs):
		return scene.Ended
	case unheardMs >= MissedAfterMs(gapMs):
		return scene.Missed
	}
	return scene.Current
}

// SettledMs is how long a new track may take to join its vessel.
const SettledMs = 5000

// HasDropped reports whether a site has scanned twice without a local track, and so has not merely fallen silent.
func (s *Site) HasDropped(t *Track, described *coast.Site) bool {
	return s.NewestMs-t.TimeMs >= 7*s.ExpectedGapMs(t, described)/4
}

// NoteSilence takes in a site's unread scans, in order of time.
func (s *Site) NoteSilence(batches []*scan.Batch) {
	lastMs := s.NewestMs
	for _, b := range batches {
		if lastMs != 0 && b.TimeMs-lastMs > PatienceMs(int64(s.GapMs))+scan.CoastMs {
			s.ResumedMs = b.TimeMs
		}
		lastMs = max(lastMs, b.TimeMs)
	}
}
