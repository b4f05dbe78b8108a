package score

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/truth"
)

const (
	// originsKeptMs outlasts any delay with which a report is still accepted, with a wrong clock too.
	originsKeptMs = 30_000
	// listedKeptMs is how long a superseded report is kept after a picture last listed it. A coasting
	// track keeps its last sources, and revision 0 may take them from a final 11 s before it.
	listedKeptMs = 15_000
	// silentKeptMs is how long a label's last report is kept if no picture lists it. A moored transponder's counts for six minutes.
	silentKeptMs = 480_000
	// forgetEveryMs spaces out the sweeps, since each touches every report.
	forgetEveryMs = 8000
	// neverMs is when a report was saved whose outcome is unknown: a picture may use it, but need not.
	neverMs = math.MaxInt64
)

// report is a saved report, with what the simulator knows of it.
type report struct {
	api.State
	timeMs   int64
	madeMs   int64    // true time, to the nearest half second: what a site's faults are looked up by
	listedMs [3]int64 // the last second at which each kind of revision had it as a source
	label    *label
	vessel   int32
	mmsi     uint32
	relayed  bool
	spoofed  bool
	attack   truth.FaultKind
	offsetM  [2]float64 // of the point that it follows, from the hull's centre
}

// isBroadcast reports whether a receiver heard it from the vessel itself.
func (r *report) isBroadcast() bool {
	return r.label.site.Kind == coast.AIS && r.mmsi != 0 && !r.relayed
}

// isHung reports whether it only repeats what its tracker said before it hung.
func (r *report) isHung() bool {
	_, hung := r.label.site.truth.FaultAt(truth.Frozen, r.madeMs)
	return hung
}

// label is one site's track.
type label struct {
	site    *site
	name    string
	reports []entry // in order of time
}

// entry holds a report's times beside those of its neighbours, so that a search follows no pointer.
type entry struct {
	timeMs, savedMs int64
	report          *report
}

// site holds the recent reports of one site.
type site struct {
	coast.Site
	truth   truth.Site
	labels  []*label // in order of first report, so that sums do not follow the order of a map
	byName  map[string]*label
	origins map[int64]*madeScan // by the scan's own time
	heardMs int64               // when it last had a report saved
}

// madeScan is the simulator's record of one scan.
type madeScan struct {
	madeMs  int64
	origins []truth.Origin
	next    int // reports nearly always come in the order of their origins
}

func (m *madeScan) originOf(name string) *truth.Origin {
	for range m.origins {
		origin := &m.origins[m.next]
		if m.next++; m.next == len(m.origins) {
			m.next = 0
		}
		if origin.Label == name {
			return origin
		}
	}
	return nil
}

func (s *site) noteOrigins(scan *truth.Scan, secondMs int64) {
	if earlier := s.origins[scan.TimeMs]; earlier != nil { // its clock was put back
		earlier.origins = slices.Concat(earlier.origins, scan.Origins)
		return
	}
	s.origins[scan.TimeMs] = &madeScan{madeMs: secondMs - 500, origins: scan.Origins}
}

// save notes the reports of an arrival that count, or may count.
func (s *site) save(arrival *api.Arrival, ack *api.Acknowledgement) {
	made := s.origins[arrival.Scan.TimeMs]
	if made == nil || ack.Counts.Accepted+ack.Counts.Duplicate+ack.Counts.Retry == 0 {
		return
	}
	s.heardMs = max(s.heardMs, arrival.ReceivedMs)
	refused := make(map[string]api.Verdict, len(ack.Refused))
	for _, refusal := range ack.Refused {
		refused[refusal.Label] = refusal.Verdict
	}
	for i := range arrival.Scan.Tracks {
		sent := &arrival.Scan.Tracks[i]
		origin, savedMs := made.originOf(sent.Label), arrival.ReceivedMs
		if verdict, isRefused := refused[sent.Label]; origin == nil || isRefused && verdict != api.Retry {
			continue
		} else if isRefused {
			savedMs = neverMs
		}
		s.label(sent.Label).insert(savedMs, &report{
			State: sent.State, timeMs: arrival.Scan.TimeMs, madeMs: made.madeMs,
			mmsi: sent.MMSI, vessel: origin.Vessel, relayed: origin.Relayed, spoofed: origin.Spoofed, attack: origin.Attack, offsetM: origin.OffsetM,
		})
	}
}

func (s *site) label(name string) *label {
	l := s.byName[name]
	if l == nil {
		l = &label{site: s, name: name}
		s.byName[name] = l
		s.labels = append(s.labels, l)
	}
	return l
}

func (l *label) insert(savedMs int64, r *report) {
	r.label = l
	if at, found := l.search(r.timeMs); found {
		l.reports[at].savedMs = min(l.reports[at].savedMs, savedMs)
	} else {
		l.reports = slices.Insert(l.reports, at, entry{r.timeMs, savedMs, r})
	}
}

// search returns the place of the first report that is no older than a time, and whether it is of that time.
func (l *label) search(timeMs int64) (at int, found bool) {
	at = len(l.reports)
	for at > 0 && l.reports[at-1].timeMs >= timeMs {
		at--
	}
	return at, at < len(l.reports) && l.reports[at].timeMs == timeMs
}

// newest returns the label's newest report up to a time, of those saved by another. It is zero if there is none.
func (l *label) newest(timeMs, savedByMs int64) entry {
	for i := len(l.reports) - 1; i >= 0; i-- {
		if e := &l.reports[i]; e.timeMs <= timeMs && e.savedMs <= savedByMs {
			return *e
		}
	}
	return entry{}
}

// find returns the report that a source names, or nil.
func (s *site) find(source *api.Source) *report {
	if l := s.byName[source.Label]; l != nil {
		if at, found := l.search(source.TimeMs); found {
			return l.reports[at].report
		}
	}
	return nil
}

// forget drops what no picture after a scored second can rightly need.
func (s *site) forget(scoredMs int64) {
	for timeMs, made := range s.origins {
		if made.madeMs < scoredMs-originsKeptMs {
			delete(s.origins, timeMs)
		}
	}
	s.labels = slices.DeleteFunc(s.labels, func(l *label) bool {
		keptFromMs := max(scoredMs-silentKeptMs, l.newest(scoredMs, scoredMs).timeMs)
		l.reports = slices.DeleteFunc(l.reports, func(e entry) bool {
			return e.timeMs < keptFromMs && slices.Max(e.report.listedMs[:]) < scoredMs-listedKeptMs
		})
		if len(l.reports) == 0 {
			delete(s.byName, l.name)
		}
		return len(l.reports) == 0
	})
}
