package shelf

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"

	"coastpic/internal/cluster/disk"
)

// A start and a range of sequences do not say which history a stretch is of: a log that begins anew, or goes on after an
// admit, uses both again. So each seal has a hash of its records, and that of the stretch before. Earlier programs
// wrote neither, and their seals are compared by what they do have.

const asideDir = "set-aside"

// SameRecords reports whether two seals are of one stretch of one log.
func (s *Seal) SameRecords(other *Seal) bool {
	return s.StartMs == other.StartMs && s.BeginMs == other.BeginMs && s.ClockMs == other.ClockMs &&
		s.FirstSequence == other.FirstSequence && s.LastSequence == other.LastSequence && MayMatch(s.Records, other.Records)
}

// CanFollow reports whether a stretch that starts earlier can be of the same history. Across a gap, only sequences can tell.
func (s *Seal) CanFollow(earlier *Seal) bool {
	switch {
	case s.AfterLoss, s.PreviousMs > earlier.StartMs:
		return earlier.LastSequence < s.FirstSequence
	case s.PreviousMs < earlier.StartMs:
		return false
	}
	return earlier.LastSequence+1 == s.FirstSequence && MayMatch(s.PreviousRecords, earlier.Records)
}

// Disputes reports whether two replicas have computed different pictures from a stretch, by the same rules.
func (s *Seal) Disputes(other *Seal) bool {
	alike := s.Rules == other.Rules && s.Final != nil && other.Final != nil && s.Final.TimeMs == other.Final.TimeMs
	return alike && s.Final.Digest != other.Final.Digest
}

// MayMatch compares two hashes of records, either of which may be unknown.
func MayMatch(hash, other string) bool { return hash == other || hash == "" || other == "" }

// SetAside moves a stretch to where nothing reads, copies or deletes it, and returns that place. It may be the only copy.
func (s *Shelf) SetAside(startMs int64) (dir string, err error) {
	s = s.keeper(startMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	return s.setAside(startMs)
}

// setAside moves the seal last, so that after a crash it is done again, into the same place.
func (s *Shelf) setAside(startMs int64) (dir string, err error) {
	var aside *Shelf
	for number := 1; err == nil; number++ {
		aside = At(filepath.Join(s.dir, asideDir, strconv.Itoa(number)))
		_, err = disk.Stat(aside.Path(startMs, SealFile))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := disk.MkdirAll(filepath.Dir(aside.Path(startMs, TracksFile)), 0o750); err != nil {
		return "", err
	}
	for _, file := range []File{TableFile, TracksFile, SealFile} {
		if err := disk.Rename(s.Path(startMs, file), aside.Path(startMs, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return aside.dir, disk.SyncDir(filepath.Dir(aside.Path(startMs, SealFile)))
}
