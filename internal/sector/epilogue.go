package sector

import (
	"sync"

	"coastpic/internal/alerts"
	"coastpic/internal/coast"
)

// When every node is down for an upgrade, the old rules leave work undone: their last seconds never became final, and a kill takes
// the alerts that came after their handover. So a second sector takes over at the handover itself, and reads the log as far as the
// old rules did. The sector that begins at the restart record takes only those two things from it. It could not read on by itself:
// in the outage it would lose every vessel, with its id.

// longestEpilogueMs bounds that work. A running replica's handover is at most half as old.
const longestEpilogueMs = 60_000

type epilogue struct {
	*Sector
	handed    handover
	fromMs    int64 // it reads nothing older, since replays differ in where they begin
	restartMs int64
	overrun   bool // the old rules read on for longer than it does
}

// newEpilogue returns nil if no cut fell due between the handover and the restart.
func newEpilogue(layout *coast.Layout, index int, h handover, restartMs int64) *epilogue {
	if NextCutMs(h.ClockMs) > restartMs {
		return nil
	}
	e := &epilogue{Sector: h.sector(layout, index, h.ClockMs), handed: h, restartMs: restartMs}
	e.fromMs, _ = e.ReplayFromMs()
	return e
}

// read takes a record from before the restart.
func (e *epilogue) read(clockMs int64, record Record) {
	unread := e.handed.StoppedMs != 0 && clockMs > e.handed.StoppedMs && record.Scan == nil
	switch {
	case clockMs < e.fromMs, unread:
	case clockMs > e.handed.ClockMs+longestEpilogueMs:
		e.overrun = true
	default:
		e.Apply(clockMs, record)
	}
}

// watchMemory returns the handover's, with the alerts that came later.
func (e *epilogue) watchMemory() func() *alerts.Memory {
	handed, restartMs, step := e.handed.Watch, e.restartMs, e.watch.step
	knownMs := max(e.handed.ClockMs, e.handed.WatchedMs)
	if e.live.timeMs <= knownMs {
		return func() *alerts.Memory { return handed.Resume(restartMs) }
	}
	return func() *alerts.Memory { return handed.With(handed.Missed(step().memory, knownMs)).Resume(restartMs) }
}

// finals returns those that fell due after the last record which the old rules read. They may have served the earlier ones,
// and no version has two contents.
func (e *epilogue) finals() []*Cut {
	if e.overrun || e.now.ClockMs == 0 {
		return nil
	}
	e.FinalsOnly = true
	lastMs := CutMs(secondOf(e.now.ClockMs+FutureMs), FinalRevision)
	return e.Apply(min(lastMs, e.restartMs), Record{}).Cuts
}

// EndEpilogue returns the finals that the old rules have left uncut, once a sector that has taken over has read all the records
// before its restart. They are for history. Unless it has been called, the first outcome from the restart on begins with them.
func (s *Sector) EndEpilogue() []*Cut {
	e := s.epilogue
	if e == nil {
		return nil
	}
	memory := e.watchMemory()
	s.epilogue, s.watch.step = nil, sync.OnceValue(func() watched { return watched{memory: memory()} })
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

// Updated returns a handover that also has some later news of the watch, and the log's clock beyond which no replica ran the
// rules that it is from, or 0 if that is not known.
func Updated(packed []byte, news []alerts.News, stoppedMs int64) ([]byte, error) {
	h, err := unpackHandover(packed)
	if err != nil {
		return nil, err
	}
	var later []alerts.News
	for _, n := range news {
		if n.ThroughMs > h.ClockMs {
			later, h.WatchedMs = append(later, n), max(h.WatchedMs, n.ThroughMs)
		}
	}
	h.Watch, h.StoppedMs = h.Watch.With(later...), stoppedMs
	return h.pack(), nil
}
