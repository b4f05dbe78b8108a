package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/remote"
	"coastpic/internal/tracking/geo"
)

// A provider's file may be read again and again, and may have hours of one drifting beacon. A fix counts once, by its MMSI and its
// time, and so calls for help only once. Nor does it call if a newer fix of the same casualty has.

// mostCalledFixes are remembered. To forget one can only raise its alert again.
const mostCalledFixes = 20_000

// calledFix is a late fix that has called for help, and the time of the scan that first brought it.
type calledFix struct {
	MMSI          uint32
	Kind          string
	Lat, Lon      float64
	FixMs, ScanMs int64
}

// calledFixOf takes a call that is a status at some place. Any other call is somebody's act, and no fix.
func calledFixOf(call *api.Call, scanMs int64) (_ calledFix, isFix bool) {
	fix := calledFix{MMSI: call.MMSI, Lat: call.Lat.Value, Lon: call.Lon.Value, FixMs: cmp.Or(call.HeardMs, scanMs) - call.PositionAgeMs, ScanMs: scanMs}
	for _, kind := range []string{api.BeaconCall, api.AgroundCall} { // the call's own text shares the scan's memory
		if call.Kind == kind {
			fix.Kind = kind
		}
	}
	return fix, fix.Kind != "" && call.MMSI != 0 && call.Located()
}

// mayHaveDriftedTo reports whether another fix is of the same casualty, at the same time or later.
func (f calledFix) mayHaveDriftedTo(other calledFix) bool {
	const slackM, driftMps = 1000, 2
	reachM := slackM + float64(driftMps*(other.FixMs-f.FixMs))/1000
	return f.MMSI == other.MMSI && f.Kind == other.Kind && other.FixMs >= f.FixMs && geo.Within(reachM, f.Lat, f.Lon, other.Lat, other.Lon)
}

// callsAmong returns a call for each fix that asks for help. Unlike a report, a call can say how old its position is.
func callsAmong(fixes *api.Scan) (calls []api.Call) {
	for i := range fixes.Tracks {
		if fix := &fixes.Tracks[i]; alerts.IsCall(fix) {
			calls = append(calls, alerts.CallOfFix(fix, fixes.TimeMs))
		}
	}
	return calls
}

// newsAmong returns a scan's calls but for the fixes that are no news. A replay of the scan that first brought one has it again, for the mail.
func (s *Sector) newsAmong(calls []api.Call, scanMs int64) []api.Call {
	if len(calls) == 0 {
		return nil
	}
	called, byMMSI := slices.Clip(s.watch.CalledFixes), map[uint32][]calledFix{} // snapshots share the list
	for i := range calls {
		byMMSI[calls[i].MMSI] = nil
	}
	for _, fix := range called {
		if own, calling := byMMSI[fix.MMSI]; calling {
			byMMSI[fix.MMSI] = append(own, fix)
		}
	}
	for i := range calls {
		fix, isFix := calledFixOf(&calls[i], scanMs)
		if isFix && s.now.ClockMs >= s.resumedMs && !slices.ContainsFunc(byMMSI[fix.MMSI], fix.mayHaveDriftedTo) {
			called, byMMSI[fix.MMSI] = append(called, fix), append(byMMSI[fix.MMSI], fix)
		}
	}
	news := slices.DeleteFunc(slices.Clone(calls), func(call api.Call) bool {
		fix, isFix := calledFixOf(&call, scanMs)
		return isFix && slices.ContainsFunc(byMMSI[fix.MMSI], func(other calledFix) bool {
			return fix.mayHaveDriftedTo(other) && (other.FixMs > fix.FixMs || other.ScanMs != scanMs)
		})
	})
	for len(called) > mostCalledFixes || len(called) > 0 && called[0].ScanMs < s.now.ClockMs-remote.KeptMs-LateAfterMs {
		called = called[1:]
	}
	s.watch.CalledFixes = called
	return news
}
