package sector

import (
	"maps"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// The tracker reads only reports, and no picture waits for the watch. So the sector itself flags the tracks of those who call in a scan's calls.

// mostCallers are flagged at once. Any more still have their alerts.
const mostCallers = 20_000

// callers has, by MMSI, the time in which each one's calls stand. Cuts and snapshots share it, so it is only ever replaced.
type callers map[uint32]Span

// noteCallers takes calls that count from some time. A final that still waits for mail learns of them too.
func (s *Sector) noteCallers(calls []alerts.Call, fromMs int64) {
	s.watch.Callers = s.watch.Callers.with(calls, fromMs, s.final.timeMs)
	for _, input := range s.post.waiting {
		if fromMs <= input.TimeMs {
			*input.callers = input.callers.with(calls, fromMs, input.TimeMs)
		}
	}
}

// adoptCallers takes those whose calls an earlier release kept only in the watch.
func (s *Sector) adoptCallers(watch *alerts.Memory) {
	for _, c := range watch.Conditions {
		if c.Message.Kind != "" {
			s.noteCallers([]alerts.Call{c.Message}, c.MessageMs)
		}
	}
}

// with also forgets those whose calls had lapsed by a final.
func (c callers) with(calls []alerts.Call, fromMs, finalMs int64) callers {
	next := callers{}
	maps.Copy(next, c)
	maps.DeleteFunc(next, func(_ uint32, stands Span) bool { return stands.ThroughMs < finalMs })
	for _, call := range calls {
		stands, known := next[call.MMSI]
		if !known {
			stands.AfterMs = fromMs - 1
		}
		if call.MMSI != 0 && call.Kind != api.CancelCall && (known || len(next) < mostCallers) {
			next[call.MMSI] = Span{min(stands.AfterMs, fromMs-1), max(stands.ThroughMs, fromMs+alerts.CallLastsMs)}
		}
	}
	return next
}

// mark flags a track of some second, if its vessel has called.
func (c callers) mark(t *api.Track, timeMs int64) {
	if stands := c[t.MMSI]; stands.AfterMs < timeMs && timeMs <= stands.ThroughMs {
		t.Flags |= api.Distress
	}
}
