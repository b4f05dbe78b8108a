package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/remote"
)

// A provider's file may be read again and again. A fix counts once, by its MMSI and its time, and so calls for help only once.

// mostCalledFixes are remembered. To forget one can only raise its alert again.
const mostCalledFixes = 20_000

// calledFix is a late fix that has called for help, and the time of the scan that first brought it.
type calledFix struct {
	MMSI          uint32
	FixMs, ScanMs int64
}

// callsAmong returns a call for each fix that asks for help, unless another scan has brought it before. Unlike a report, a call can
// say how old its position is. A replay of the first scan gives its calls again, for the mail.
func (s *Sector) callsAmong(fixes *api.Scan) (calls []api.Call) {
	called := slices.Clip(s.watch.CalledFixes) // snapshots share it
	for i := range fixes.Tracks {
		fix := &fixes.Tracks[i]
		if !alerts.IsCall(fix) {
			continue
		}
		first := slices.IndexFunc(called, func(c calledFix) bool { return c.FixMs == fix.FixMs && c.MMSI == fix.MMSI })
		if first < 0 && s.now.ClockMs >= s.resumedMs {
			called = append(called, calledFix{fix.MMSI, fix.FixMs, fixes.TimeMs})
		}
		if first < 0 || called[first].ScanMs == fixes.TimeMs {
			calls = append(calls, alerts.CallOfFix(fix, fixes.TimeMs))
		}
	}
	for len(called) > mostCalledFixes || len(called) > 0 && called[0].ScanMs < fixes.TimeMs-remote.KeptMs-LateAfterMs {
		called = called[1:]
	}
	s.watch.CalledFixes = called
	return calls
}
