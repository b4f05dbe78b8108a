package sector

import (
	"maps"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// When every node is down for an upgrade, the old rules leave work undone: their last seconds never became final, and a kill takes
// the alerts that came after their handover. So a second sector takes over at the handover itself, and reads the log as far as the
// old rules did. The sector that begins at the restart record takes only those two things from it, and the slow
// broadcasts of that time. It could not read on by itself:
// in the outage it would lose every vessel, with its id.

// longestEpilogueMs bounds that work. A running replica's handover is at most half as old.
const longestEpilogueMs = 60_000

type epilogue struct {
	*Sector
	handed    handover
	fromMs    int64 // it reads nothing older, since replays differ in where they begin
	restartMs int64
	slow      *slowSearch // of the seconds that have closed between the handover and the restart
	overrun   bool        // the old rules read on for longer than it does

	whole func() handover // with what it has added. It is set when the epilogue ends, which is before any step can run
}

// newEpilogue returns nil if no cut fell due between the handover and the restart.
func newEpilogue(layout *coast.Layout, index int, h handover, restartMs int64) *epilogue {
	if NextCutMs(h.ClockMs) > restartMs {
		return nil
	}
	e := &epilogue{Sector: h.sector(layout, index, h.ClockMs), handed: h, restartMs: restartMs}
	e.fromMs, _ = e.ReplayFromMs()
	e.slow = &slowSearch{finalMs: lastFinalMs(restartMs), labels: map[[2]string]*lastReport{}}
	return e
}

// awaitEpilogue has the sector begin with what the epilogue will find. A division or a skip before the restart then acts on that too.
func (s *Sector) awaitEpilogue(e *epilogue) {
	s.epilogue = e
	s.watch.step = sync.OnceValue(func() watched { return watched{memory: e.whole().Watch.Resume(e.restartMs)} })
	s.inherited.names = sync.OnceValue(func() []tracking.Name { return e.whole().names(e.restartMs) })
}

// read takes a record from before the restart.
func (e *epilogue) read(clockMs int64, record Record) {
	unread := e.handed.StoppedMs != 0 && clockMs > e.handed.StoppedMs && record.Scan == nil
	switch {
	case clockMs < e.fromMs, unread:
	case clockMs > e.handed.ClockMs+longestEpilogueMs:
		e.overrun = true
	default:
		showAccepted(record, e.Apply(clockMs, record).Verdicts, e.noteBroadcast)
	}
}

func (e *epilogue) noteBroadcast(scan *api.Scan, k int) {
	site, known := e.sites.places[scan.Site]
	if !known || scan.Tracks[k].MMSI == 0 || e.sites.at(site, maxTimeMs).Kind != coast.AIS {
		return
	}
	if label := [2]string{scan.Site, scan.Tracks[k].Label}; e.slow.labels[label] == nil {
		e.slow.labels[label] = new(lastReport)
	}
	e.slow.note(scan, k)
}

// slowReports returns those that are too new for the handover, and too old for the new rules to read, with none after them.
func (e *epilogue) slowReports() []api.Scan {
	maps.DeleteFunc(e.slow.labels, func(_ [2]string, last *lastReport) bool {
		return last.open[0] != 0 || last.closed[0] <= lastFinalMs(e.handed.ClockMs)
	})
	return e.slow.slow()
}

// caughtUp returns the handover with the alerts that it lacks, unless its news reaches the old rules' last step.
func (e *epilogue) caughtUp() func() handover {
	handed, watch, tracks := e.handed, e.watch.step, e.live.tracks
	knownMs := max(handed.ClockMs, handed.WatchedMs)
	if e.live.timeMs <= knownMs {
		return func() handover { return handed }
	}
	return sync.OnceValue(func() handover {
		news := Supplement{News: handed.Watch.Missed(watch().memory, knownMs)}
		_ = try(func() { news = withVessels(news.News, tracks()) }) // the alerts matter more than the ids
		return handed.with(news)
	})
}

// finals returns those that fell due after the last record which the old rules read. They may have served the earlier ones,
// and no version has two contents.
func (e *epilogue) finals() []*Cut {
	if e.overrun || e.now.ClockMs == 0 {
		return nil
	}
	e.FinalsOnly = true
	return append(e.Apply(e.restartMs, Record{}).Cuts, e.Release()...)
}

// EndEpilogue returns the finals that the old rules have left uncut, once a sector that has taken over has read all the records
// before its restart. They are for history. Unless it has been called, the first outcome from the restart on begins with them.
func (s *Sector) EndEpilogue() []*Cut {
	e := s.epilogue
	if e == nil {
		return nil
	}
	s.epilogue, e.whole = nil, e.caughtUp()
	s.takeSlowReports(e.slowReports())
	return e.finals()
}

// followEpilogue comes before each record is applied.
func (s *Sector) followEpilogue(record Record) []*Cut {
	if s.epilogue == nil || s.now.ClockMs >= s.epilogue.restartMs {
		return s.EndEpilogue()
	}
	s.epilogue.read(s.now.ClockMs, record)
	return nil
}
