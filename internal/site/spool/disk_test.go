package spool

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// The agent has only a few scans under way, so those that wait to be read would soon leave no place for a live one.
func TestAReadThatHangsIsGivenUpAndLosesNothing(t *testing.T) {
	s, err := Open(t.TempDir(), 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(s.Put(&api.Scan{TimeMs: 1, Tracks: []api.Report{{Label: "1"}}}), s.Close()); err != nil {
		t.Fatal(err)
	}
	e := s.TakeLive(0)
	path := s.path(e.name)
	if err := errors.Join(os.Rename(path, path+".kept"), unix.Mkfifo(path, 0o600)); err != nil { // which nobody writes to
		t.Fatal(err)
	}
	for range 2 {
		if _, err := s.Read(e); !errors.Is(err, errSlowDisk) {
			t.Fatalf("reading gave %v", err)
		}
	}
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err := errors.Join(err, os.Rename(path+".kept", path), pipe.Close()); err != nil {
		t.Fatal(err)
	}
	scan, err := s.Read(e)
	for ; errors.Is(err, errSlowDisk); scan, err = s.Read(e) {
		time.Sleep(time.Millisecond)
	}
	if err != nil || len(scan.Tracks) != 1 {
		t.Errorf("once the disk was back, reading gave %+v, %v", scan, err)
	}
}
