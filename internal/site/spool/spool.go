// Package spool keeps a site's scans on its disk until they have a verdict.
//
// Each scan is one file, which appears whole or not at all, so there is no log to repair after a
// crash. Removing a file is not synced: at worst a scan is sent again, and that can never count twice.
package spool

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
)

// Spool is a folder of scans that one process owns. It may be used by many goroutines.
type Spool struct {
	folder     *os.File // open for as long as it is locked
	limitBytes int64
	disk       disk

	mutex   sync.Mutex
	entries []*Entry // in order of time and name
	calls   []*Entry // those of them with calls, as they came
	status  Status

	manyFixes atomic.Bool // as of the last Expire
}

// Entry is one scan that awaits its verdict.
type Entry struct {
	TimeMs int64

	calls   bool   // it has a call for help, which counts however late it is
	says    string // who calls, and in what words
	repeat  bool   // a newer scan says the same
	routine bool   // its calls are all safety texts
	copy    *Entry // the file of a call that could be written only later
	name    string
	bytes   int64     // of disk
	memory  *api.Scan // set if the scan is not on the disk

	storing   bool // its write has yet to end
	answered  bool
	displaced bool // its file made room for a call while it was lent out
	taken     bool
	refusals  int
	notBefore time.Time
}

// Status says how full a spool is, and how many scans it has had to give up.
type Status struct {
	Scans, Bytes int64
	Dropped      int64
}

// Put stores a scan durably. If the spool is full, the oldest scans make room for it, since a
// picture needs the newest most. If the disk fails, the scan is still offered, from memory, for as
// long as it can count; the error is returned. An empty scan is only a sign of life, and is
// kept that way too. A call for help goes last to make room, and never expires.
//
// So is one that takes the disk too long, until it is written. It may then be sent a second time.
func (s *Spool) Put(scan *api.Scan) error {
	calls := len(scan.Calls) > 0
	stored, held := &Entry{TimeMs: scan.TimeMs, calls: calls}, &Entry{TimeMs: scan.TimeMs, calls: calls, memory: scan}
	stored.says, held.says = callsIn(scan), callsIn(scan)
	stored.routine = isRoutine(scan)
	if len(scan.Tracks)+len(scan.Bearings) == 0 && !calls {
		return s.add(held)
	}
	added := make(chan struct{})
	defer close(added)
	err := s.disk.do(func() error { return s.writeMakingRoom(stored, scan) }, func(err error) {
		<-added
		s.settle(held, stored, err)
	})
	if err == nil {
		return s.add(stored)
	}
	if held.storing = errors.Is(err, errSlowDisk); held.storing {
		err = nil
	}
	return errors.Join(err, s.add(held))
}

// settle ends a write that took too long, and whose scan was offered from memory meanwhile.
func (s *Spool) settle(held, stored *Entry, err error) {
	s.mutex.Lock()
	held.storing = false
	at, answered := slices.Index(s.entries, held), held.answered
	switch {
	case err == nil && at >= 0 && !held.taken:
		s.forget(at)
	case err != nil && at < 0 && !answered:
		s.status.Dropped++
	}
	s.mutex.Unlock()
	// A file that cannot be removed is only sent again.
	if err == nil && answered {
		_ = s.unlink(stored)
	} else if err == nil {
		_ = s.add(stored)
	}
}

// add lists an entry, and drops the oldest that it leaves no room for.
func (s *Spool) add(entry *Entry) (err error) {
	var dropped []*Entry
	s.mutex.Lock()
	s.insert(entry)
	for s.status.Bytes > s.limitBytes {
		oldest := s.leastNeeded(entry)
		if oldest < 0 && entry.calls {
			oldest = s.oldestOnDisk(func(e *Entry) bool { return e.routine })
		}
		if oldest < 0 && entry.calls {
			oldest = s.oldestOnDisk(func(e *Entry) bool { return e != entry })
		}
		if oldest < 0 {
			break
		}
		dropped = append(dropped, s.forget(oldest))
		s.status.Dropped++
	}
	s.mutex.Unlock()
	for _, e := range dropped {
		err = errors.Join(err, s.unlink(e))
	}
	return err
}

// leastNeeded finds what can make room for an entry: the oldest reports, or for a call the oldest call that a newer one repeats. It returns -1 if nothing can.
func (s *Spool) leastNeeded(entry *Entry) int {
	at := s.oldestOnDisk(func(e *Entry) bool { return e != entry && !e.calls })
	if at < 0 && entry.calls {
		at = s.oldestOnDisk(func(e *Entry) bool { return e != entry && e.repeat })
	}
	return at
}

func (s *Spool) oldestOnDisk(fits func(*Entry) bool) int {
	return slices.IndexFunc(s.entries, func(e *Entry) bool { return !e.taken && e.memory == nil && fits(e) })
}

// TakeLive lends out the oldest call for help that no newer one repeats, or else any other, or else the newest scan from sinceMs on, or returns nil.
func (s *Spool) TakeLive(sinceMs int64) *Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, repeats := range []bool{false, true} {
		if e := s.takeCall(repeats); e != nil {
			return e
		}
	}
	for _, e := range slices.Backward(s.entries) {
		if e.TimeMs < sinceMs {
			break
		} else if e.take() {
			return e
		}
	}
	return nil
}

// TakeBacklog lends out the oldest scan from before beforeMs, or returns nil.
func (s *Spool) TakeBacklog(beforeMs int64) *Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.entries {
		if e.TimeMs >= beforeMs {
			break
		} else if e.take() {
			return e
		}
	}
	return nil
}

func (e *Entry) take() bool {
	if e.taken || time.Now().Before(e.notBefore) {
		return false
	}
	e.taken = true
	return true
}

// mostHeldFixes bounds the late fixes that are only in memory.
const mostHeldFixes = 200_000

// heldFixes counts its late fixes, if it is only in memory. Those count for hours, under a new time.
func (e *Entry) heldFixes() int {
	if e.memory == nil || len(e.memory.Tracks) == 0 || e.memory.Tracks[0].FixMs == 0 {
		return 0
	}
	return len(e.memory.Tracks)
}

func (s *Spool) heldFixes() (count int) {
	for _, e := range s.entries {
		count += e.heldFixes()
	}
	return count
}

// HoldsEnoughFixes reports whether a feed that can wait should, since more late fixes might have to be dropped.
func (s *Spool) HoldsEnoughFixes() bool { return s.manyFixes.Load() }

// Expire forgets the scans from before beforeMs that are only in memory, so that memory is bounded. It keeps the newest late fixes.
func (s *Spool) Expire(beforeMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fixes := s.heldFixes()
	s.entries = slices.DeleteFunc(s.entries, func(e *Entry) bool {
		expired := e.memory != nil && !e.calls && !e.taken && e.TimeMs < beforeMs && (e.heldFixes() == 0 || fixes > mostHeldFixes)
		if expired && len(e.memory.Tracks) > 0 && !e.storing {
			s.status.Dropped++
		}
		if expired {
			fixes -= e.heldFixes()
		}
		return expired
	})
	s.manyFixes.Store(fixes >= mostHeldFixes/2)
}

// Return takes back a scan that got no verdict. One that was refused waits longer each time, so
// that it cannot hold up the rest.
func (s *Spool) Return(e *Entry, refused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e.displaced {
		s.forget(slices.Index(s.entries, e))
		s.status.Dropped++
	}
	if e.taken = false; refused {
		const mostDoublings, mostDoublingsOfCall = 8, 3
		e.notBefore = time.Now().Add(time.Second << min(e.refusals, mostDoublings))
		if e.refusals++; e.calls {
			e.refusals = min(e.refusals, mostDoublingsOfCall)
		}
	}
}

// Remove forgets a scan that was lent out, and has its verdict.
func (s *Spool) Remove(e *Entry) error {
	s.mutex.Lock()
	s.forget(slices.Index(s.entries, e)).answered = true
	file := cmp.Or(e.copy, e)
	s.mutex.Unlock()
	return s.unlink(file)
}

// Lagging reports whether the disk has jobs that nobody could wait for.
func (s *Spool) Lagging() bool { return s.disk.overdue.Load() > 0 }

// Status returns the spool's figures.
func (s *Spool) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.Scans = int64(len(s.entries))
	return status
}

// insert does nothing for a scan that is there already, as one from a replay that is run again may be.
// The parts of one second that are only in memory have no names to tell them apart, and are all kept.
func (s *Spool) insert(entry *Entry) {
	at, found := slices.BinarySearchFunc(s.entries, entry, func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.name, b.name))
	})
	if !found || entry.memory != nil {
		s.entries = slices.Insert(s.entries, at, entry)
		if s.status.Bytes += entry.bytes; entry.calls {
			s.markRepeats(entry)
			s.calls = append(s.calls, entry)
		}
	}
}

func (s *Spool) forget(at int) *Entry {
	e := s.entries[at]
	s.entries = slices.Delete(s.entries, at, at+1)
	if s.status.Bytes -= e.bytes; e.calls {
		s.calls = slices.DeleteFunc(s.calls, func(other *Entry) bool { return other == e })
	}
	return e
}

func (s *Spool) unlink(e *Entry) error {
	if e.memory != nil {
		return nil
	}
	err := s.disk.do(func() error { return os.Remove(s.path(e.name)) }, func(error) {})
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, errSlowDisk) {
		return nil
	}
	return err
}
