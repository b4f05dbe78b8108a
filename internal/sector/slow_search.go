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

// WithSlowReports returns a handover that has the last reports of its slow broadcasts, though the first version wrote it, or it was Renewed.
func WithSlowReports(layout *coast.Layout, index int, packed []byte, read ScanReader) ([]byte, error) {
	// It goes back a minute at a time, and leaves out each receiver once it has all its labels. Most have sent them all lately.
	const latelyMs, stepMs = 20_000, 60_000
	h, err := unpackHandover(packed)
	if err != nil || h.Watch.Linked && !h.LacksSlow || h.Slow != nil {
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
	closed, open newestTimes // of its reports up to the last final, and after that
}

// newestTimes are the times of a label's last few reports, newest first.
type newestTimes [4]int64

func (t *newestTimes) add(timeMs int64) {
	if k := slices.IndexFunc(t[:], func(ms int64) bool { return ms <= timeMs }); k >= 0 && t[k] != timeMs {
		copy(t[k+1:], t[k:])
		t[k] = timeMs
	}
}

// areSteady reports whether they came every second. A message that is only repeated does not look so.
func (t *newestTimes) areSteady() bool {
	const steadyGapMs = 1500
	return t[0] != 0 && t[0]-t[len(t)-1] <= steadyGapMs*int64(len(t)-1)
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

// wantUnfound chooses the sites that have a label of which no report has been found. One that begins in the open seconds,
// and comes in each of them, is new.
func (s *slowSearch) wantUnfound() {
	s.wanted = map[string]bool{}
	for label, last := range s.labels {
		if last.closed[0] == 0 && !last.open.areSteady() {
			s.wanted[label[0]] = true
		}
	}
}

func (s *slowSearch) read(stampMs int64, record Record) (more bool) {
	if stampMs >= s.untilMs {
		return false
	}
	if record.Scan != nil && !s.wanted[record.Scan.Site] {
		record.Scan = nil
	}
	s.judge.eachAccepted(stampMs, record, s.note)
	return true
}

// note takes in one of a scan's reports, which has been accepted.
func (s *slowSearch) note(scan *api.Scan, k int) {
	report := &scan.Tracks[k]
	switch last := s.labels[[2]string{scan.Site, report.Label}]; {
	case last == nil, scan.TimeMs < s.fromMs:
	case scan.TimeMs > s.finalMs: // the new rules read this one for themselves
		last.open.add(scan.TimeMs)
	default:
		if scan.TimeMs > last.closed[0] {
			last.Report = *report
		}
		last.closed.add(scan.TimeMs)
	}
}

// slow returns the broadcasts that were found, in order of site and time. It leaves out those that came every second: if they
// have stopped, they have ended.
func (s *slowSearch) slow() (scans []api.Scan) {
	labels := slices.SortedFunc(maps.Keys(s.labels), func(a, b [2]string) int {
		return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(s.labels[a].closed[0], s.labels[b].closed[0]), cmp.Compare(a[1], b[1]))
	})
	for _, label := range labels {
		last := s.labels[label]
		if last.MMSI == 0 || last.closed.areSteady() {
			continue
		}
		if end := len(scans) - 1; end < 0 || scans[end].Site != label[0] || scans[end].TimeMs != last.closed[0] {
			scans = append(scans, api.Scan{Site: label[0], TimeMs: last.closed[0]})
		}
		scans[len(scans)-1].Tracks = append(scans[len(scans)-1].Tracks, last.Report)
	}
	return scans
}
