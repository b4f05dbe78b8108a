package spool

import (
	"testing"

	"coastpic/api"
)

// E-2022: they were dropped after ten seconds, as other reports are.
func TestWithoutADiskLateFixesAreKeptUpToABound(t *testing.T) {
	s := open(t, t.TempDir(), 10)
	for timeMs := range int64(3) {
		fixes := make([]api.Report, mostHeldFixes/2)
		fixes[0].FixMs = 1
		_ = s.add(&Entry{TimeMs: timeMs, memory: &api.Scan{TimeMs: timeMs, Tracks: fixes}})
	}
	_ = s.add(&Entry{TimeMs: 3, memory: scanAt(3)})
	s.Expire(3600_000)
	if status := s.Status(); status.Scans != 2 || status.Dropped != 2 || !s.HoldsEnoughFixes() {
		t.Errorf("%+v", status)
	}
	expect(t, s, s.TakeBacklog, 3600_000, 1, 2)
}
