package spool

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"coastpic/api"
)

// A file is named TIME-DIGEST.scan, or TIME-DIGEST.calls.scan, and holds the scan's binary form, packed with zstd.
const (
	suffix        = ".scan"
	callsSuffix   = ".calls" + suffix
	damagedSuffix = ".damaged"
	draftName     = "draft"
	blockBytes    = 4096 // what a file costs is a multiple of this
)

// Only options can make these fail.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(64<<20))
)

// ErrDamaged means that a scan's file no longer holds what was written.
var ErrDamaged = errors.New("a stored scan is damaged")

// Open takes over a folder, and the scans that an earlier run left in it.
func Open(dir string, limitBytes int64) (*Spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("making the folder for scans: %w", err)
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	s := &Spool{folder: folder, limitBytes: limitBytes}
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close waits for the disk, and lets go of the folder.
func (s *Spool) Close() error {
	s.disk.jobs.Wait()
	err := s.StoreCalls()
	s.disk.jobs.Wait()
	return errors.Join(err, s.folder.Close())
}

func (s *Spool) load() error {
	if err := unix.Flock(int(s.folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another agent is using %s: give each its own folder (%w)", s.folder.Name(), err)
	}
	if parent, err := os.Open(s.path("..")); err == nil { // the folder may be new; one whose parent is closed to us is not
		_ = errors.Join(parent.Sync(), parent.Close()) // a disk that fails says so at each write, and live scans must still go
	}
	files, err := os.ReadDir(s.folder.Name())
	for _, file := range files {
		stamp, _, _ := strings.Cut(file.Name(), "-")
		timeMs, nameErr := strconv.ParseInt(stamp, 10, 64)
		if info, infoErr := file.Info(); nameErr == nil && infoErr == nil && strings.HasSuffix(file.Name(), suffix) {
			e := &Entry{TimeMs: timeMs, calls: strings.HasSuffix(file.Name(), callsSuffix), name: file.Name(), bytes: inBlocks(info.Size())}
			if e.calls {
				packed, _ := s.disk.read(s.path(e.name)) // a failure shows when it is to be sent
				if scan := e.unpack(packed); scan != nil {
					e.says, e.routine = callsIn(scan), isRoutine(scan)
				}
			}
			s.insert(e)
		}
	}
	return err
}

// writeMakingRoom treats a full disk as a full spool: the oldest reports go. Only a few go for each scan, since another program may be taking the room.
func (s *Spool) writeMakingRoom(entry *Entry, scan *api.Scan) error {
	const slackBytes = 16 * blockBytes
	for freed := int64(0); ; {
		err := s.write(entry, scan)
		if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) || freed > entry.bytes+slackBytes {
			return err
		}
		oldest := s.dropForFullDisk(entry.calls)
		if oldest == nil || os.Remove(s.path(oldest.name)) != nil {
			return err
		}
		freed += oldest.bytes
	}
}

// dropForFullDisk returns the entry whose file is to go. For a call that may be one under way, which is dropped if it gets no verdict.
func (s *Spool) dropForFullDisk(forCall bool) *Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	at := s.leastNeeded(&Entry{calls: forCall})
	if at >= 0 {
		s.status.Dropped++
		return s.forget(at)
	}
	for _, e := range s.entries {
		if forCall && !e.calls && e.memory == nil && !e.displaced {
			e.displaced = true
			return e
		}
	}
	return nil
}

func (s *Spool) write(entry *Entry, scan *api.Scan) error {
	plain, _ := scan.AppendBinary(nil) // it cannot fail
	packed := packer.EncodeAll(plain, nil)
	entry.name, entry.bytes = entry.nameFor(plain), inBlocks(int64(len(packed)))
	draft, err := os.OpenFile(s.path(draftName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(packed)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(s.path(draftName), s.path(entry.name)); err != nil {
		return err
	}
	return s.folder.Sync()
}

// Read returns a scan that is lent out. A damaged one is set aside under another name, for a person
// to look at, and is no longer the spool's.
func (s *Spool) Read(e *Entry) (*api.Scan, error) {
	if e.memory != nil {
		return e.memory, nil
	}
	packed, err := s.disk.read(s.path(e.name))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if scan := e.unpack(packed); scan != nil {
		return scan, nil
	}
	aside := s.path(e.name + damagedSuffix)
	err = errors.Join(fmt.Errorf("%w: see %s", ErrDamaged, aside), os.Rename(s.path(e.name), aside), s.Remove(e))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Dropped++
	return nil, err
}

// unpack returns nil if the file is damaged.
func (e *Entry) unpack(packed []byte) *api.Scan {
	scan := new(api.Scan)
	if plain, err := unpacker.DecodeAll(packed, nil); err != nil || e.nameFor(plain) != e.name || scan.UnmarshalBinary(plain) != nil {
		return nil
	}
	return scan
}

func (e *Entry) nameFor(plain []byte) string {
	digest, ending := sha256.Sum256(plain), suffix
	if e.calls {
		ending = callsSuffix
	}
	return fmt.Sprintf("%013d-%x%s", e.TimeMs, digest[:8], ending)
}

func (s *Spool) path(name string) string { return filepath.Join(s.folder.Name(), name) }

func inBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }
