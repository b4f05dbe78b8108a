package spool

import (
	"os"
	"testing"

	"coastpic/api"
)

func TestADiskThatHangsHoldsUpNoLiveScanAndLosesNone(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	put := func(timeMs int64, label string) error {
		return s.Put(&api.Scan{TimeMs: timeMs, Tracks: []api.Report{{Label: label}}})
	}
	_ = put(1, "stored, and answered during the hang")
	s.disk.jobs.Wait()
	s.disk.turn.Lock()
	for timeMs, label := range map[int64]string{2: "too old when the disk is back", 3: "one part", 4: "answered from memory"} {
		if put(timeMs, label) != nil || !s.Lagging() {
			t.Error("the hang is not told of")
		}
	}
	_ = put(3, "another part")
	for _, e := range []*Entry{s.TakeLive(0), s.TakeBacklog(2)} {
		if _, err := s.Read(e); err != nil || s.Remove(e) != nil {
			t.Fatal(err)
		}
	}
	if s.Expire(3); s.Status().Scans != 2 {
		t.Errorf("during the hang the spool has %+v", s.Status())
	}
	s.disk.turn.Unlock()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if files, _ := os.ReadDir(dir); len(files) != 3 || s.Status().Scans != 3 || s.Status().Dropped != 0 {
		t.Errorf("afterwards the spool has %+v, and the files %v", s.Status(), files)
	}
}
