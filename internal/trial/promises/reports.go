package promises

import (
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/sector"
)

// clockSlackMs is how far the logs' clock may be from the observer's: as far as nodes' clocks may be from each other.
const clockSlackMs = 500

// repeatsKnownMs after its time, a repeat of an accepted report may be called late.
const repeatsKnownMs = 120_000

// enter marks the reports that a region's export lists, and checks what a line can show by itself.
func (r *record) enter(regionIndex int, lines *run, f *findings) {
	id, s := r.layout.Regions[regionIndex].ID, r.scanOf(lines.Site, lines.TimeMs)
	if s == nil {
		f.broken(NoneRefusedMerged, "%s logged a scan of the unknown site %q", id, lines.Site)
		return
	}
	then := r.layout.At(lines.LoggedMs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	savedMs := int32(never)
	defer func() {
		if savedMs != never {
			r.noteRevisionDue(id, lines, s.timeMs+int64(savedMs))
			r.noteStamp(lines.LoggedMs, s.timeMs+int64(savedMs), f)
		}
	}()
	for i := range lines.reports {
		one, label := s.find(&lines.reports[i]), lines.reports[i].Label
		switch {
		case one == nil:
			f.broken(NoneRefusedMerged, "%s logged label %s of %v with values that were never sent", id, label, s)
		case lines.Verdict == api.Late:
			one.late = 1
		case lines.Verdict != api.Accepted:
		case lines.LoggedMs-s.timeMs > sector.LateAfterMs || r.sentLate(s, one):
			f.broken(TrueVerdicts, "%s accepted label %s of %v, sent after %d ms and logged after %d", id, label, s, one.sentMs, lines.LoggedMs-s.timeMs)
			fallthrough
		default:
			one.accepted, savedMs = one.accepted+1, min(savedMs, one.savedMs)
			one.loggedMs = int32(lines.LoggedMs - s.timeMs)
			r.noteCall(lines, &lines.reports[i])
			r.noteFix(lines, &lines.reports[i])
			one.home = uint16(then.RegionAt(then.Regions[regionIndex].Sector, lines.reports[i].Lat, lines.reports[i].Lon))
			if int(one.home) != regionIndex {
				f.broken(TrueVerdicts, "%s lists label %s of %v, which lies in %s", id, label, s, r.layout.Regions[one.home].ID)
			}
		}
	}
}

// sentLate allows for a log whose clock was behind, if the answers of that moment said that it might be.
func (r *record) sentLate(s *scan, one *report) bool {
	second := (s.timeMs + int64(one.sentMs)) / 1000
	return int64(one.sentMs) > sector.LateAfterMs+clockSlackMs+max(r.doubtsMs[second], r.doubtsMs[second+1])
}

func (s *scan) String() string { return fmt.Sprintf("%s at %d", s.site, s.timeMs) }

// checkReports holds the answers against the exports, once all of those have been entered.
func (r *record) checkReports(f *findings) {
	for _, scans := range r.scans {
		for _, s := range scans {
			s.checkSaved(f)
			s.checkCountedOnce(f)
			s.checkRefused(f)
			if s.soundRefusedMs != 0 && !r.excused(s) {
				f.broken(TrueVerdicts, "a report of %v was called invalid, though it is sound, was not sent early, and its site was admitted", s)
			}
		}
	}
}

func (s *scan) checkSaved(f *findings) {
	saved := 0
	for _, one := range s.reports {
		if one.savedMs == never {
			continue
		}
		if saved++; one.accepted == 0 {
			f.broken(NoneLost, "a report of %v was acknowledged after %d ms, and the export lacks it", s, one.savedMs)
		}
	}
	f.examined(NoneLost, saved)
	if s.calledAccepted > saved {
		f.broken(NoneTwice, "the answers to %v said accepted %d times, of %d reports", s, s.calledAccepted, saved)
	}
}

func (s *scan) checkCountedOnce(f *findings) {
	f.examined(NoneTwice, len(s.reports))
	accepted := 0 // under the present label
	for i, one := range s.reports {
		if i > 0 && one.label != s.reports[i-1].label {
			accepted = 0
		}
		if accepted += int(one.accepted); accepted > 1 {
			f.broken(NoneTwice, "a report of %v was accepted %d times", s, accepted)
		}
	}
}

func (s *scan) checkRefused(f *findings) {
	if s.wrongAnswer != "" {
		f.broken(TrueVerdicts, "%s", s.wrongAnswer)
	}
	for _, one := range s.reports {
		if one.refusal == notRefused {
			continue
		}
		// A report from the future is invalid only until its time comes.
		wasEarly := one.refusal == refusedInvalid && one.savedMs != never
		forgotten := one.refusal == refusedLate && one.refusedMs > repeatsKnownMs-clockSlackMs
		if one.accepted > 0 && !wasEarly && !forgotten {
			f.broken(NoneRefusedMerged, "a report of %v was refused after %d ms, and the export has it as accepted", s, one.refusedMs)
		}
		f.examined(TrueVerdicts, 1)
		switch {
		case one.refusal == refusedLate && one.refusedMs < sector.LateAfterMs-clockSlackMs:
			f.broken(TrueVerdicts, "a report of %v was called late after only %d ms", s, one.refusedMs)
		case one.refusal == refusedLate && one.late == 0:
			f.broken(TrueVerdicts, "a report of %v was called late, and the export lacks it", s)
		case one.refusal == refusedConflict && !s.counts(one.label):
			f.broken(TrueVerdicts, "a report of %v was called a conflict, and none with its label was accepted", s)
		}
	}
}

// counts reports whether a report with a label was accepted.
func (s *scan) counts(label uint64) bool {
	return slices.ContainsFunc(s.labelled(label), func(one report) bool { return one.accepted > 0 })
}
