package spool

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/api"
)

func open(t *testing.T, dir string, scans int64) *Spool {
	t.Helper()
	s, err := Open(dir, scans*blockBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func scanAt(timeMs int64) *api.Scan {
	return &api.Scan{Site: "s", TimeMs: timeMs, Tracks: []api.Report{{Label: "1"}}}
}

func put(t *testing.T, s *Spool, times ...int64) {
	t.Helper()
	for _, timeMs := range times {
		if err := s.Put(scanAt(timeMs)); err != nil {
			t.Fatal(err)
		}
	}
}

// expect takes and removes scans for as long as there are any.
func expect(t *testing.T, s *Spool, take func(int64) *Entry, boundMs int64, want ...int64) {
	t.Helper()
	var got []int64
	for e := take(boundMs); e != nil; e = take(boundMs) {
		scan, err := s.Read(e)
		if err = errors.Join(err, s.Remove(e)); err != nil {
			t.Fatal(err)
		}
		got = append(got, scan.TimeMs)
	}
	if !slices.Equal(got, want) {
		t.Errorf("took %v, want %v", got, want)
	}
}

func TestScansOutliveTheirProcessAndComeOutLiveNewestAndBacklogOldestFirst(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 100)
	put(t, s, 1, 2, 3, 3, 4, 5, 6)
	expect(t, s, s.TakeLive, 6, 6)
	s.TakeLive(0) // it never comes back
	if _, err := Open(dir, 1); err == nil {
		t.Error("two agents share a folder")
	}
	if err := errors.Join(s.Close(), os.WriteFile(filepath.Join(dir, draftName), []byte("torn"), 0o600)); err != nil {
		t.Fatal(err)
	}
	s = open(t, dir, 100)
	expect(t, s, s.TakeLive, 4, 5, 4)
	expect(t, s, s.TakeBacklog, 4, 1, 2, 3)
	if s.Status() != (Status{}) {
		t.Errorf("%+v is left", s.Status())
	}
}

func TestAFullSpoolDropsItsOldest(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 3)
	put(t, s, 1, 2, 3, 4, 5)
	if files, _ := os.ReadDir(dir); len(files) != 3 || s.Status().Dropped != 2 {
		t.Errorf("%d files, and %+v", len(files), s.Status())
	}
	expect(t, s, s.TakeBacklog, math.MaxInt64, 3, 4, 5)
}

func TestADamagedScanIsSetAsideAndNeverSent(t *testing.T) {
	s := open(t, t.TempDir(), 100)
	put(t, s, 1, 2)
	e := s.TakeBacklog(math.MaxInt64)
	packed, _ := os.ReadFile(s.path(e.name))
	packed[len(packed)-6] ^= 1
	if err := os.WriteFile(s.path(e.name), packed, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Read(e); !errors.Is(err, ErrDamaged) || s.Status().Dropped != 1 {
		t.Errorf("reading it gives %v, and %+v", err, s.Status())
	}
	if _, err := os.Stat(s.path(e.name + damagedSuffix)); err != nil {
		t.Error(err)
	}
	expect(t, s, s.TakeBacklog, math.MaxInt64, 2)
}

func TestWithoutADiskLiveScansStillGo(t *testing.T) {
	s := open(t, t.TempDir(), 100)
	if err := os.Mkdir(s.path(draftName), 0o700); err != nil {
		t.Fatal(err)
	}
	if s.Put(scanAt(1)) == nil || s.Put(scanAt(2)) == nil {
		t.Error("a scan that is not stored is said to be")
	}
	if s.Expire(2); s.Status().Dropped != 1 {
		t.Errorf("after one expired: %+v", s.Status())
	}
	expect(t, s, s.TakeLive, 0, 2)
}

func callAt(timeMs int64, mmsi uint32) *api.Scan {
	return &api.Scan{Site: "s", TimeMs: timeMs, Calls: []api.Call{{Kind: api.DSCCall, MMSI: mmsi}}}
}

func TestOldReportsMakeRoomOnAFullDiskAndACallIsWrittenOnceItCanBe(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 100)
	put(t, s, 1, 2)
	if err := os.Symlink("/dev/full", s.path(draftName)); err != nil {
		t.Fatal(err)
	}
	if err := s.Put(callAt(3, 1)); err == nil || s.Status().Dropped != 2 {
		t.Errorf("a full disk gives %v, and %+v", err, s.Status())
	}
	if err := errors.Join(os.Remove(s.path(draftName)), s.Close()); err != nil {
		t.Fatal(err)
	}
	s = open(t, dir, 100)
	expect(t, s, s.TakeLive, math.MaxInt64, 3)
}

func TestEachCallersNewestCallGoesBeforeAnyRepeat(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 100)
	for i, mmsi := range []uint32{1, 1, 2, 1, 1, 3} {
		if err := s.Put(callAt(int64(i+1), mmsi)); err != nil {
			t.Fatal(err)
		}
	}
	s.Close()
	s = open(t, dir, 100)
	expect(t, s, s.TakeLive, math.MaxInt64, 3, 5, 6, 1, 2, 4)
}

func TestABeaconsRepeatsDisplaceNoOtherCallersOnlyCall(t *testing.T) {
	s := open(t, t.TempDir(), 3)
	for timeMs := range int64(6) {
		if err := s.Put(&api.Scan{TimeMs: timeMs, Calls: []api.Call{{Kind: api.BeaconCall, MMSI: 970000001 + uint32(min(timeMs, 1))}}}); err != nil {
			t.Fatal(err)
		}
	}
	if e := s.dropForFullDisk(true); e == nil || e.TimeMs != 4 {
		t.Errorf("on a full disk, %+v makes room for a call", e)
	}
	expect(t, s, s.TakeLive, 0, 0, 5)
}

func TestCallersThatLieApartAreNoRepeatsOfEachOther(t *testing.T) {
	for mmsi, apart := range map[uint32]float64{0: 0.002, 235000001: 0.1} {
		s := open(t, t.TempDir(), 3)
		for i, lat := range []float64{50, 50 + apart, 50.00001 + apart, 50.00002 + apart} {
			call := api.Call{Kind: api.DSCCall, MMSI: mmsi, Text: "sinking", Lat: api.Some(lat), Lon: api.Some(1.0)}
			if err := s.Put(&api.Scan{TimeMs: int64(i + 1), Calls: []api.Call{call}}); err != nil {
				t.Fatal(err)
			}
		}
		expect(t, s, s.TakeLive, 0, 1, 4, 3)
	}
}

func TestSafetyTextsPushNoCallOutOfAFullSpool(t *testing.T) {
	s := open(t, t.TempDir(), 3)
	for i := range uint32(6) {
		scan := callAt(int64(i+1), i+1)
		if i > 0 {
			scan.Calls[0].Kind = api.SafetyText
		}
		if err := s.Put(scan); err != nil {
			t.Fatal(err)
		}
	}
	expect(t, s, s.TakeLive, math.MaxInt64, 1, 5, 6)
}
