package spool

import (
	"fmt"
	"math"
	"os"
	"slices"

	"coastpic/api"
)

// callsIn says who calls in a scan, in what words, and from about where. Callers may share an MMSI, or have none.
func callsIn(scan *api.Scan) string {
	var says []byte
	for _, call := range scan.Calls {
		cellDegrees := 0.005 // the watch takes the calls within one cell for one caller's
		if call.MMSI == 0 {
			cellDegrees /= 10
		}
		row, column := int(math.Round(call.Lat.Value/cellDegrees)), int(math.Round(call.Lon.Value/cellDegrees))
		says = fmt.Appendf(says, "%s %d %q %t %d %d\n", call.Kind, call.MMSI, call.Text, call.Located(), row, column)
	}
	return string(says)
}

func isRoutine(scan *api.Scan) bool {
	return len(scan.Calls) > 0 && !slices.ContainsFunc(scan.Calls, func(c api.Call) bool { return c.Kind != api.SafetyText })
}

func (s *Spool) markRepeats(entry *Entry) {
	for _, e := range slices.Backward(s.calls) {
		if e.says == entry.says && !e.repeat {
			e.repeat, entry.repeat = e.TimeMs <= entry.TimeMs, e.TimeMs > entry.TimeMs
			return
		}
	}
}

func (s *Spool) takeCall(repeats bool) *Entry {
	const mostAtOnce = 8 // after a long outage there may be thousands, and live scans must go too
	lent := 0
	for _, e := range s.calls {
		if e.repeat != repeats {
			continue
		} else if e.take() {
			return e
		} else if e.taken {
			if lent++; lent == mostAtOnce {
				break
			}
		}
	}
	return nil
}

// StoreCalls tries again to write the calls for help that are only in memory.
func (s *Spool) StoreCalls() error {
	if s.Lagging() || len(s.unwrittenCalls()) == 0 {
		return nil
	}
	return s.disk.do(func() error {
		for _, e := range s.unwrittenCalls() {
			file := &Entry{TimeMs: e.TimeMs, calls: true}
			if err := s.writeMakingRoom(file, e.memory); err != nil {
				return err
			}
			s.mutex.Lock()
			answered := e.answered
			e.copy = file
			s.mutex.Unlock()
			if answered {
				_ = os.Remove(s.path(file.name)) // or it is only sent again
			}
		}
		return nil
	}, func(error) {})
}

func (s *Spool) unwrittenCalls() (unwritten []*Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.calls {
		if e.memory != nil && !e.storing && e.copy == nil {
			unwritten = append(unwritten, e)
		}
	}
	return unwritten
}
