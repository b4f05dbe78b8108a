package sector

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// The first version's handover has its vessels' labels, and none of their reports. It writes the restart record itself, so nothing
// can be added to that. But the reports are in the log, so every replica finds the same ones there before it takes over.

// ScanReader shows the records that were logged from some time on, in order, for as long as show returns true.
// It may give a bare tick in place of a scan whose site is not wanted.
type ScanReader func(fromMs int64, wanted func(site string) bool, show func(stampMs int64, record Record) bool) error

// WithSlowReports returns a handover that has the last reports of its slow broadcasts, though the first version wrote it.
func WithSlowReports(layout *coast.Layout, index int, packed []byte, read ScanReader) ([]byte, error) {
	// It goes back a minute at a time, and leaves out each receiver once it has all its labels. Most have sent them all lately.
	const latelyMs, stepMs = 20_000, 60_000
	h, err := unpackHandover(packed)
	if err != nil || h.Watch.Linked || h.Slow != nil {
		return packed, err
	}
	search := h.newSlowSearch()
	for backMs := int64(latelyMs); backMs < tracking.LongestSilenceMs+stepMs; backMs += stepMs {
		if search.wantUnfound(); len(search.wanted) == 0 {
			break
		}
		search.judge, search.fromMs = h.sector(layout, index, h.ClockMs), search.finalMs-backMs
		if err := read(search.fromMs-FutureMs, func(site string) bool { return search.wanted[site] }, search.read); err != nil {
			return nil, err
		}
		search.untilMs = search.fromMs + LateAfterMs
	}
	h.Slow = search.slow()
	return h.pack(), nil
}

// slowSearch finds the last reports of the labels that a handover's vessels have at the receivers.
type slowSearch struct {
	finalMs int64
	untilMs int64                     // the stamp at which this step back ends
	fromMs  int64                     // the time of the oldest reports that it takes
	labels  map[[2]string]*lastReport // by site and label
	wanted  map[string]bool           // the sites that are being read
	judge   *Sector                   // gives the verdicts, which not every copy of the log has
}

type lastReport struct {
	api.Report
	timeMs, previousMs int64
	open               bool // it has a report in the seconds that are not yet final
}

func (h handover) newSlowSearch() *slowSearch {
	s, sites := &slowSearch{untilMs: h.ClockMs, finalMs: lastFinalMs(h.ClockMs), labels: map[[2]string]*lastReport{}}, h.Sites.indexed()
	for _, vessel := range h.Vessels {
		for _, label := range vessel.Labels {
			if place, known := sites.places[label[0]]; known && sites.at(place, maxTimeMs).Kind == coast.AIS {
				s.labels[label] = new(lastReport)
			}
		}
	}
	return s
}

func (r *lastReport) isSteady() bool {
	const steadyGapMs = 1500
	return r.timeMs != 0 && r.timeMs-r.previousMs <= steadyGapMs
}

// wantUnfound chooses the sites that have a label of which no report has been found. At a receiver that reports every second,
// one that begins in the open seconds is new.
func (s *slowSearch) wantUnfound() {
	steady := map[string]bool{}
	for label, last := range s.labels {
		steady[label[0]] = steady[label[0]] || last.isSteady()
	}
	s.wanted = map[string]bool{}
	for label, last := range s.labels {
		if isNew := last.open && steady[label[0]]; last.timeMs == 0 && !isNew {
			s.wanted[label[0]] = true
		}
	}
}

func (s *slowSearch) read(stampMs int64, record Record) (more bool) {
	if stampMs >= s.untilMs {
		return false
	}
	if record.Mail != nil {
		for _, letter := range record.Mail.Letters {
			for k := 0; letter.Scan != nil && !letter.Returned && k < len(letter.Scan.Tracks); k++ {
				s.note(letter.Scan, k)
			}
		}
	}
	if record.Scan == nil || !s.wanted[record.Scan.Site] {
		record = Record{}
	}
	for k, verdict := range s.judge.Apply(stampMs, Record{Scan: record.Scan}).Verdicts {
		if verdict == api.Accepted {
			s.note(record.Scan, k)
		}
	}
	return true
}

// note takes in one of a scan's reports, which has been accepted.
func (s *slowSearch) note(scan *api.Scan, k int) {
	report := &scan.Tracks[k]
	switch last := s.labels[[2]string{scan.Site, report.Label}]; {
	case last == nil, scan.TimeMs < s.fromMs:
	case scan.TimeMs > s.finalMs: // the new rules read this one for themselves
		last.open = true
	case scan.TimeMs > last.timeMs:
		last.Report, last.timeMs, last.previousMs = *report, scan.TimeMs, last.timeMs
	case scan.TimeMs < last.timeMs:
		last.previousMs = max(last.previousMs, scan.TimeMs)
	}
}

// slow returns the broadcasts that were found, in order of site and time. It leaves out those that came every second: if they
// have stopped, they have ended.
func (s *slowSearch) slow() (scans []api.Scan) {
	labels := slices.SortedFunc(maps.Keys(s.labels), func(a, b [2]string) int {
		return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(s.labels[a].timeMs, s.labels[b].timeMs), cmp.Compare(a[1], b[1]))
	})
	for _, label := range labels {
		last := s.labels[label]
		if last.MMSI == 0 || last.isSteady() {
			continue
		}
		if end := len(scans) - 1; end < 0 || scans[end].Site != label[0] || scans[end].TimeMs != last.timeMs {
			scans = append(scans, api.Scan{Site: label[0], TimeMs: last.timeMs})
		}
		scans[len(scans)-1].Tracks = append(scans[len(scans)-1].Tracks, last.Report)
	}
	return scans
}
